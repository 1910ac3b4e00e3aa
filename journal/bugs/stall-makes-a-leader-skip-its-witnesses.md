# A short stall made a leader finish a drain with no witness, and one old disk then lost jobs

**Found** independently. [A fix](undone-change-and-old-disk-lose-jobs.md) caused it.

**How it showed.** The leader's undoing of the change was refused, since its lease had lapsed. It then finished the change at once.

**Cause.** The 45 s for which it should have waited were counted from the start of its leadership.

**Fix.** A change is [never finished without its witnesses](old-disk-after-drain-loses-jobs.md).

**Test.** `an_old_disk_loses_nothing_however_long_*` in `crates/consensus/tests/group/replacing.rs` failed with the time limit. It does not follow this order of events.
The finder's script does, and is in `testing/known-bugs/fixed/` at a632d0b4. It holds, now that it goes on when the change has not ended.
