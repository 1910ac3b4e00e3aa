# After a lost input had been stored again, each read of it still waited for its dead holders

**Found** independently, at 17a8669.

**How it showed.** Twenty short reads took 79 s with a patience of 3 s.

**Cause.** Every read began at the hinted copy, and looked for another only once that had been given up.

**Fix.** A reader remembers which copy stands in for a blob, as it did for a tree, and tries that one first.

**Test.** `only_the_first_read_waits_for_the_holders_of_a_copy_that_another_stands_in_for` in `crates/store/tests/store/borrowing.rs`. It was seen to
fail without the fix. The script and its control now hold.
