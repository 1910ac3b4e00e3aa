# Every retry drew the same random numbers

**Found** by independent testing of retries.

**How it showed.** A task that failed by chance failed in each of its retries. So did a cached child in each new try of its parent.

**Cause.** The bytes derived from the job's secret and the task's id or reuse key, which no try changes.

**Fix.** They also derive from a *salt*, which stands for the task's failures and its ancestors' tries. A restart and a recomputation keep it. It is zero in a first try, and in jobs from before format 14.

**Test.** `each_retry_draws_other_bytes_so_a_failure_by_chance_passes` and `each_retry_of_a_task_or_its_parent_has_another_salt_and_a_restart_or_recomputation_the_same`.

**Left as it is.** Equal cached calls within one try draw the same bytes, as the manual promises. So a parent's own loop that repeats such a call repeats its failure.
