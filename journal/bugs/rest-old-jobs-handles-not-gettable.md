# `kiln get` called a handle unknown if its job was not among the latest 200
**Found** independently. Its script showed it at 17a8669.

**How it showed.** A file that a task had been given could not be fetched once 210 more jobs had run.

**Cause.** The client searched only that many jobs of each shard.

**Fix.** It searches all that the user may see, the latest first. If `--timeout` passes before it has, it says so, and does not call the handle unknown. So a mistyped handle now costs a call for each of the user's jobs, for up to that long.

**Test.** `a_small_inner_result_of_an_old_job_can_be_fetched_even_over_quota` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Still open.** By reading: a page of jobs that takes over 15 s, as when a record cannot be read, still ends the search of its shard, and the handle is then called unknown.
