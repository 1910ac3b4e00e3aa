# A trial run was a succeeded nightly build with no files
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** `kiln exec --name nightly --key K` ran a program that read `/dev/null`. The run that was stopped there counted as a success under that name, kept the key after `kiln delete nightly`, and had a whole `--deadline` of its own.

**Cause.** Every run was submitted with the same options, and a result with no exit code was not counted as failed.

**Fix.** A named command gets real times, notes its reads and is given an empty input from the start. A run that stops at its input is shown as failed, and is deleted once the next has been accepted. All of a command's jobs share one deadline, as does the job that reads a Python script. See [the decision](../one-outcome.md).

**Test.** `a_run_that_stops_at_its_input_never_succeeds_and_leaves_neither_name_nor_key_behind` and `a_named_command_with_no_input_ends_without_its_client` in `crates/cli/tests/cluster/team/ci.rs`.
