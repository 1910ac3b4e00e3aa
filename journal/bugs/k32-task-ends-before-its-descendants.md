# In a large job, a cancelled task ended before its descendants, and its cancel waited for other sweeps

**Found** by reading, at bdb6977.

**How it showed.** In a job of over 32,768 tasks, a join could return while tasks below were still being assigned. A small subtree's cancel waited until no part of the job was being swept.

**Cause.** Only a root waited for its sweep, so the leader could not tell when one subtree was done. All of a job's sweeps also shared one stack.

**Fix.** Any task with open children is `Ending` until they have ended. Each end has a walk of its own, and the walks take turns of 64 tasks. A cancel waits only for its own task's end.
Results are recorded for reuse when their task ends, so a cached root that leaves a sweep behind is now recorded too. The ledger's stored form changes. In a large job, a task that
leaves children open is joined at least one commit later, which was not measured.

**Test.** `in_a_large_job_a_cancelled_task_ends_after_its_descendants_and_waits_for_no_other_sweep` and `a_cancelled_task_waits_for_the_sweep_of_a_child_that_had_just_succeeded`
in `crates/ledger/src/tests/sweep.rs`. The random test there now checks, after every command, that no ended task has an open child. All three failed without the fix.
