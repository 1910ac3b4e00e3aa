# `kiln exec` and `kiln put -` failed on a pipe that was non-blocking

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** They failed as soon as their input was empty or their output was full. Any process that shares a pipe can make it non-blocking, as Node.js does.

**Cause.** `EAGAIN` was an error like any other.

**Fix.** Results, notes, logs and standard input go through `output::Blocking`, which waits until the stream is ready.

**Test.** `exec_waits_for_pipes_that_do_not_block` in `crates/cli/tests/cluster/local_disk.rs`. It failed without the fix.
