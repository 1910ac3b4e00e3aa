# A new leader finished a change that a cut-off leader had undone, and one old disk then lost jobs

**Found** independently. [A fix](undone-change-and-old-disk-lose-jobs.md) caused it.

**How it showed.** After 45 s the change was finished, and the leaving replica erased itself. With an old disk, the cut-off leader's membership won.

**Cause.** A new leader cannot know which uncommitted end of the change the old one holds.

**Fix.** A change is [never finished without its witnesses](old-disk-after-drain-loses-jobs.md).

**Test.** `an_old_disk_loses_nothing_however_long_*` in `crates/consensus/tests/group/replacing.rs` failed with the time limit. It does not follow this order of events.
The finder's script does, and is in `testing/known-bugs/fixed/` at a632d0b4. It holds, now that it goes on when the change has not ended.
