# A task that joined one which had ended long ago had its queueing shown as `other`

**Found** independently. [A fix](critical-path-understates-a-parent.md) caused it.

**How it showed.** `kiln why` gave 0.4 s of queueing where there had been 3 s.

**Cause.** Each wake moved earlier queueing off the critical path, although the waker might be on no path itself.

**Fix.** That is done only in an attempt that has joined no task that it was given. The others keep the old totals, and their old error.

**Test.** `joining_a_task_that_was_given_does_not_hide_earlier_queueing` in `crates/worker/src/state/tests.rs` tests the new rule, but not that a wait uses it, and was not run without it. The script showed the bug, and now it and its control hold.

That rule and its test [have been replaced](critical-path-understates-a-parent.md).
