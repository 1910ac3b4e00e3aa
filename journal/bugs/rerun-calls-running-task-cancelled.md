# `kiln rerun` told a task that one which it had been given was cancelled, although that was still running

**Found** independently, at 17a8669.

**How it showed.** The rerun succeeded with its fallback, -1, where the job gave 7.

**Cause.** A task that had not ended was given a stand-in that was cancelled.

**Fix.** The rerun is refused with `given_task_is_live` until that task or its job has ended.

**Test.** `a_task_is_not_rerun_while_one_that_it_was_given_has_not_ended` in `crates/ledger/src/tests/recompute.rs`. It was seen to fail without the
fix. The script and its control now hold.
