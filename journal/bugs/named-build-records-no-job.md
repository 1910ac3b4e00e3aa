# A named build made no job, and colleagues fetched the older one
**Found** by the project's own tests of builds.

**How it showed.** `kiln ninja --name` with no usable cluster built locally, warned and exited with 0.

**Cause.** A build had a job only if the farm could run its steps, and the exit code did not depend on the job.

**Fix.** If the farm could not be used, the build makes a job when it ends, which needs no node to run anything. If that fails too, it exits with 69 and `not_recorded`.

**Test.** `a_named_build_is_recorded_though_no_node_could_help_and_fails_if_it_cannot_be` in `crates/cli/tests/cluster/ninja/farm/one_job.rs`.
