# Repeating `producer | kiln exec --key K` failed, depending on how fast the producer was

**Found** independently, at bdb6977.

**How it showed.** The repeat said that the key named a job that runs something else.

**Cause.** The key named the job with input if the pipe had bytes at once, and the job without it if not.

**Fix.** With a key, a pipe always counts as empty at first, so the same one or two jobs are found each time. A program that reads such a
pipe is always started twice.

**Test.** `a_key_finds_the_same_exec_however_fast_its_input_comes` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without
the fix. The script and its control now hold.
