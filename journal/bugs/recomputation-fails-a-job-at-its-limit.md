# A recomputation fails a job that is at its limit

**Found** by reading, and then shown on the ledger alone. A real job needs four million tasks, or its limit of bytes.

**How it showed.** A job had as many tasks as it may. One result was recomputed, and the job's root failed as too large.

**Cause.** A recomputation is added as a child of the nearest live ancestor, and a child that passes a limit fails its parent.

**Fix.** From format 11, a recomputation is added whatever the limits. A lost result has at most eight. It still counts as a task when the job next spawns one.

**Test.** `a_recomputation_does_not_fail_a_job_that_has_as_many_tasks_as_it_may`.
