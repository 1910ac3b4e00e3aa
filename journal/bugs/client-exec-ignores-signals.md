# `kiln exec` ignored Ctrl-C and SIGTERM while it waited for its input or wrote its output

**Found** independently, at bdb6977.

**How it showed.** Ten signals over 10 s did nothing.

**Cause.** Handlers stay for the life of a process, but were listened to only while a job ran.

**Fix.** One task receives all signals (`cli/signals.rs`), and ends the process with 128 plus the number unless a wait for a job or a
download has claimed them. A signal that comes as the job ends stops the command too. `kiln rerun` now cancels as `kiln run` does, on
SIGTERM as well.

**Test.** `a_signal_ends_an_exec_that_waits_for_its_input_or_for_its_reader` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to
fail without the fix. The script and its control now hold.
