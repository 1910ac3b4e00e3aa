# A job succeeded with the result of a refused submit that had the same id

**Found** independently, at bdb6977.

**How it showed.** A client sent `double(1)` and `double(100)` under one job id. The ledger dropped the first and took the second, whose
join gave 2.

**Cause.** The scheduler queues a root, and looks for its result, as soon as its submit is proposed. It knew that work by the task's id
alone.

**Fix.** While two submits of one id are uncommitted, neither is queued early, so placement too follows the one that the ledger takes. A
search's answer counts only for the reuse key that it was for.

**Test.** `a_job_takes_nothing_from_a_refused_submit_that_had_its_id` in `crates/scheduler/src/tests/scenarios.rs`. It was seen to fail with
the fix switched off. The script now holds, and so does its control.
