# A failed command was joined and fetched with exit code 0
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** `kiln jobs` listed a `kiln exec` that exited with 3 as failed. `kiln join` said that it had succeeded, and `kiln get` wrote its half-made file.

**Cause.** To the ledger an exit code is part of a result. Only the listing and `kiln rerun` asked the leader how to show it.

**Fix.** `FailedCommand::of` asks that for a job's root, and `join`, `rerun`, `get`, `ls` and the Python client all use it. A child command is still joined as its parent joins it.

**Test.** `a_command_that_exits_with_an_error_is_a_failed_job_wherever_it_is_asked_about` in `crates/cli/tests/cluster/team/ci.rs`.
