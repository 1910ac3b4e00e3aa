# A step was written although the one before it had been refused

**Found** by independent testing of how results are written, at de893528.

**How it showed.** The first copied a folder and was refused. The second removed the originals.

**Cause.** The cluster had seen no failure, and the client did not void what followed.

**Fix.** It does now, also after a bad depfile. See [the design](../one-writer.md).

**Test.** `a_deleted_file_stays_deleted_and_nothing_follows_the_step_that_edited_it` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** None.
