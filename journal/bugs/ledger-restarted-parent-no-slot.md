# A restarted parent never got a slot if the children that held them had children of their own

**Found** independently, at bdb6977.

**How it showed.** A root's node was killed while its endless children, each with a queued helper, held every slot. The root stayed queued.

**Cause.** The rescue for restarted parents looked only for nodes where a task with no open child ran. It also helped only parents, though endless
tasks can depend on any task that their parent waits for.

**Fix.** `scheduler/overdue.rs` replaces the rescue ([the rule for progress](../../crates/scheduler/README.md#the-rule-for-progress)). Any task that has had a
node is sent to one again, full or not, if its job has slots: a parent after 1 s, and another task after 10 s. The node never hands it back for want
of a slot. Such a task may suspend one of its own job, which cannot then move. `Start` has more fields.

**Test.** `a_restarted_parent_gets_a_slot_from_children_that_have_children` and `a_restarted_leaf_gets_a_slot_from_its_endless_siblings` in
`crates/shard/tests/shard/progress.rs`, and the simulation's `jobs_end_with_endless_children_*`. Seen to fail on the code before the fix. The script
now holds, and so does its control.
