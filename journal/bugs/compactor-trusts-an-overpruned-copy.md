# Compaction deleted a pinned upload from every node, on the word of a copy that lacked it

**Found** independently, at d3f51a3.

**How it showed.** A pack was pruned and collected, came back whole with a node that had been off, and was used again. Then a node came back with the
pruned copy. After the next compaction `kiln get` failed for good.

**Cause.** Any holder could say which records were reachable, and passed over those that it lacked. Pruning keeps the digest, which was all that it
checked. [An earlier fix](old-disk-prunes-a-pinned-upload.md) had put such holders in the list.

**Fix.** The request says what the catalog knows to be pruned, and a holder that lacks more does not answer it. The same mistake was in two other
places, found by reading and not tested: such a holder called a valid link false, and its manifest could stop a repair. The wire format changed.

**Test.** `a_copy_that_was_pruned_in_the_packs_earlier_life_does_not_say_what_is_in_use` in `crates/store/tests/store/pruning.rs`. It was seen to fail
without the fix. The script and its control now hold.
