# A parent that lent its slot to a sibling never got it back

**Found** independently, at 463b484. [The fix for woken tasks](woken-task-crawls-behind-a-parent.md) caused it.

**How it showed.** A job that waits 2 s and computes for 6 s took 67 s, where it had taken 11.

**Cause.** A preempted parent could take a slot only from a deeper task, so a borrower at its own depth kept it.

**Fix.** A parent that has lent its slot takes one back from a leaf at any depth.

**Test.** `a_parent_gets_back_the_slot_that_it_has_lent_to_a_sibling` in `crates/shard/tests/shard/progress.rs`. Seen to fail without the fix.
