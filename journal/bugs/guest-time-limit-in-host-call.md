# The time limit was not checked inside a long WASI call

**Found** independently, at bdb6977.

**How it showed.** A task with a limit of 1 s made one `fd_write` that would have taken 12 minutes.

**Cause.** The checkpoint looked at the time only after a wait, and no epoch ends inside a host call.

**Fix.** A guest that has had its thread for 8 ms yields it at the checkpoint, and its time is then checked. Each host call reads the clock once more.

**Test.** `time_runs_out_inside_a_long_call` in `crates/sandbox/tests/sandbox/hostile.rs`. It failed without the fix. The script holds, with its
trigger and without.
