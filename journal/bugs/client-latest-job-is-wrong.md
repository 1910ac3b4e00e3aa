# With no job named, `kiln tasks` showed an older job, and `kiln jobs` left out the one that ended last

**Found** independently, at bdb6977.

**How it showed.** 160 long jobs ended after a short one that had been submitted later.

**Cause.** Shards list finished jobs by when they ended. The client took that for the order of submission.

**Fix.** The client sorts finished jobs by their end. To find the latest, it reads on until it meets a job that ended before the latest so
far was submitted.

**Test.** `the_latest_job_is_found_behind_many_that_ended_after_it` in `crates/cli/tests/cluster/earlier_runs.rs`. It was seen to fail with
the fix switched off. The script now holds, and so does its control.

What was left of it [has been fixed since](rest-operators-list-misses-latest-jobs.md).
