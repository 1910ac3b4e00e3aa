# Two recomputations of one reused task shared children, and one waited for ever

**Found** independently, at bdb6977.

**How it showed.** Two readers each needed one blob of a lost result. One recomputation ended, and the other went on waiting for the same
finished children.

**Cause.** The ledger took any child that a recomputation shared with another task to have ended already. Only its own parent's node was
told when it did.

**Fix.** If such a child is still open, the leader adds the recomputation's node to those that wait for it. That also covers a child that a
sweep has yet to cancel.

**Test.** `a_recomputation_hears_of_the_end_of_a_child_that_another_task_has_under_way` in `crates/shard/tests/shard/restarts.rs`. It was
seen to fail with the fix switched off. The script now holds, and so does its control.

**Later.** A [fresh start](../fresh-starts.md) now gives the readers their parts, which the script takes for a sign that nothing was lost. Its port is `two_tasks_that_each_need_one_writers_part_*` in
`crates/cli/tests/cluster/borrowing.rs`. That requires both recomputations to end by themselves, and the job to succeed.
