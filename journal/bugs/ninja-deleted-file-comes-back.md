# A file that was deleted during a build came back

**Found** by independent testing of how results are written, at de893528.

**How it showed.** A step had edited it, and its result was written although the user had since deleted it.

**Cause.** Edits were found by status change times, and a deleted file has none.

**Fix.** The disk is compared with the tree that was sent. See [the design](../one-writer.md).

**Test.** `a_deleted_file_stays_deleted_and_nothing_follows_the_step_that_edited_it` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** A lookup in that tree.
