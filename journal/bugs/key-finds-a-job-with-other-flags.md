# `--key K --no-cache` gave the result of a job that reused results, and an empty key was a key

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** The command succeeded with the earlier job's result. So did one whose `--allow` forbade that job, once the job's arguments had been collected.
`--key "$UNSET"` found the last job that had made the same mistake.

**Cause.** Only the user and the root's spec were compared. `--allow` is checked when a spec is made, which a repeat skips if its arguments have gone.

**Fix.** Whether the job may reuse results is compared too, and `--allow` is checked against the job that is found. Another `--allow` that permits the job still finds it,
since it would make the very same job. The command line refuses an empty key.

**Test.** New lines in `a_submit_that_is_repeated_makes_one_job` and `a_key_finds_its_job_after_the_jobs_arguments_have_been_collected`. Both failed without the fix, at `--no-cache`.
