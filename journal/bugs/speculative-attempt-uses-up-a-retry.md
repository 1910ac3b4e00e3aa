# A speculative attempt used up a task's retry

**Found** by independent testing of retries.

**How it showed.** A slow task with `retries = 1` and its twin both failed of one passing fault. Nothing ran after that, and the job failed.

**Cause.** The twin's failure was taken for the retry's.

**Fix.** A failure that is retried fences the twin, so the retry begins after it.

**Test.** `a_twin_that_fails_along_with_its_straggler_uses_up_no_retry`.

**Cost.** The twin's work, and format 12.
