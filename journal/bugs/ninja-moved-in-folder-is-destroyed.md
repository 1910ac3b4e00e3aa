# A folder that was moved in during a build was destroyed

**Found** by independent testing of how results are written, at de893528.

**How it showed.** A step began with `rm -rf site`. Drafts that the user then moved there were deleted when it ended.

**Cause.** A removal walked the disk as it then was, and moving a folder changes no time of its files.

**Fix.** A removal lists only what was sent. See [the design](../one-writer.md).

**Test.** `a_folder_that_is_moved_in_outlives_a_step_that_had_emptied_the_place` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** A listing of the sent folder.
