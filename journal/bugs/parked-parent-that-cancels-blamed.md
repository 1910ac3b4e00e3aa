# A parent that cancelled one child in each attempt failed after ten parkings, although its other children were ending

**Found** independently, by reading. By reading, bdb6977 has it too.

**How it showed.** Only in the ledger's own test. A parent cancelled one child, spawned 30 others and was parked. Each child's end woke it,
and it failed with `memory_limit` after the tenth.

**Cause.** Each attempt started the cancelled child afresh, so each eviction counted as wasted. The count started again only when an attempt
reattached to a doubtful child, and the 30 had never been doubtful.

**Fix.** It also starts again when a child ends that is neither doubtful nor an orphan. Each child ends once, so a parent that only spawns
different children still fails.

**Test.** `a_parent_that_cancels_a_child_each_time_is_not_failed_while_its_other_children_end` in `crates/ledger/src/tests/restarts.rs`. It
was seen to fail without the fix. There is no script.

**Later.** The end of a task that the parent was given as an argument did not start the count again. Now it does. The test is
`a_parent_that_cancels_a_child_each_time_is_not_failed_while_the_tasks_that_it_was_given_end`. Seen to fail with the fix switched off.
