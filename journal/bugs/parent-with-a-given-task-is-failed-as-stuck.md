# A retry that waited for a task from its arguments had its job failed as stuck

**Found** by independent testing of [lookalikes](../lookalikes.md).

**How it showed.** A user cancelled a step. The retry made a new call of that entrypoint, and waited for a task from its arguments before it repeated the cancelled call. The job failed after 10 s.

**Cause.** Only a parent's children counted as something that could wake it.

**Fix.** A leader does not give up on a live parent that has an unfinished task in its arguments.

**Test.** `a_parent_is_not_taken_for_stuck_while_a_task_from_its_arguments_has_yet_to_end`.

**Cost.** If a stuck parent never joins that task, its job can take the full ten minutes to fail.

**Still open.** The ledger's own code decides for a parent that has been parked, and that cannot change within a format: `a_parked_parent_is_not_taken_for_stuck_while_a_task_from_its_arguments_has_yet_to_end`.
