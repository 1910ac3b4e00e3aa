# `kiln why` said that a task waited for other tasks, when they had ended and it waited for a timer

**Found** independently, at d3f51a3.

**How it showed.** The chain ended with no task to follow.

**Cause.** Any task that had been given another was taken to be joining it.

**Fix.** The attempt's node says whether any task that it awaits is still open.

**Test.** `why_does_not_blame_a_given_task_that_has_ended` in `crates/cli/tests/cluster/watching.rs`. It was seen to fail without the fix. The script
and its control now hold.
