# `kiln get` called a handle unknown if its job was not among the latest 200
**Found** independently. Its script showed it at 17a8669.

**How it showed.** A file that a task had been given could not be fetched once 210 more jobs had run.

**Cause.** The client searched only that many jobs of each shard.

**Fix.** It searches all that the user may see, the latest first. If `--timeout` passes before it has, it says so, and does not call the handle unknown. So a mistyped handle now costs a call for each of the user's jobs, for up to that long.

**Test.** `a_small_inner_result_of_an_old_job_can_be_fetched_even_over_quota` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Later.** A page that took over 15 s, or failed, ended the search of its shard, and the handle was called unknown. The search now goes on past records that cannot be read, until `--timeout`. If it had to leave any job out, it says
that instead. So while one of a user's records is lost, a mistyped handle gives `unavailable`. The test is `a_handle_is_not_called_unknown_while_a_job_that_may_have_it_is_unreadable` in `crates/cli/tests/cluster/quota_faults.rs`.
It was seen to fail with the fix switched off.
