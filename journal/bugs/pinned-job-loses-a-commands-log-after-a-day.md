# A pinned job lost a command's long output after a day

**Found** by independent testing of logs, at f5ca8c1d.

**How it showed.** A child command printed 100 KB and succeeded. A day later `kiln logs` advised a `kiln get` that failed with "every copy is lost".

**Cause.** The size above which a stream is not *shown* also decided whether it was *kept*.

**Fix.** A job keeps all that its commands printed. [What a job keeps](../what-a-job-keeps.md) has the cost.

**Test.** `all_that_a_successful_command_printed_lasts_as_long_as_its_job` in `crates/cli/tests/cluster/earlier_runs.rs`.
