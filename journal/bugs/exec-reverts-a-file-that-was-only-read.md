# `kiln exec -o` reverted a file that the program had only read

**Found** by independent testing of how results are written, at de893528.

**How it showed.** A program opened a file with `O_RDWR`. What the user wrote there meanwhile was lost.

**Cause.** The overlay reports a file that was opened for writing as written.

**Fix.** A file that comes back with the bytes that it was sent with is left in place. See [the design](../one-writer.md).

**Test.** `a_file_that_is_open_for_writing_is_not_replaced` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** None.
