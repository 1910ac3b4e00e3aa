# A task that woke behind a sibling that had once had a child ran at a twentieth of its speed

**Found** independently, at 9d1264d. [The fix for restarted parents](ledger-restarted-parent-crowded-out.md) caused it.

**How it showed.** On one slot, a child that waited 2 s and computed for 4 s ended its job after 77 s, where it had taken 8.

**Cause.** A woken leaf could take a slot from no parent, and a task that had spawned counted as a parent for good. So the leaf got only turns.
A parent also kept the slot that it had been lent for a turn.

**Fix.** After a turn, the slot goes back to the task that lent it.
A task is a parent only while it waits for some task, or if it has restarted with open children. A woken task takes a slot from any task of its job
except a parent that is nearer the root, and a preempted parent takes one back only from a deeper task. What remains is a cost of the rule for progress: a woken task
still gets only turns while every slot that its job has on the node is held by such a parent that computes, even one that is not its ancestor.

**Test.** `a_woken_task_takes_a_slot_from_a_parent_that_is_not_above_it` in `crates/shard/tests/shard/progress.rs`. Seen to fail without the fix.

**What remained** is mended too. If only parents hold a job's slots on a node, and one has computed for a second while a task that has begun waits, it lends its slot for a second.
That can halve such a parent's speed. `a_woken_task_shares_the_slot_of_a_parent_that_computes_for_long`, in the same file, took 87 s without the fix, where 15 are allowed.
