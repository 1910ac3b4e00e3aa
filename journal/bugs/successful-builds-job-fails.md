# The job of a build that succeeded failed with `time_limit`
**Found** once by the project's own fault tests, and then every time by independent testing, at f5ca8c1d.

**How it showed.** The job's shard had no quorum for 15 s as the build ended.

**Cause.** The build waited 0.3 s to deliver its outcome to a farm that was down. The job's lease then ended, and it also counted the outage.

**Fix.** A build that others look for waits for the cluster. Any build that cannot deliver its success leaves a process that goes on trying. The lease runs on [led time](../led-time.md). If the job has lapsed all the same, the build records its outcome in a new one.

**Test.** `a_build_that_ends_while_its_cluster_is_down_is_recorded_as_succeeded_once_that_is_back` in `crates/cli/tests/cluster/ninja/farm/one_job.rs`.
