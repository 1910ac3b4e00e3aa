# One backup that filled its disk failed every later one

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** After a run had rightly failed for lack of space, later runs failed too, though all that was pinned fitted three times over.

**Cause.** The failed run's files were deleted only after a later run had written its own.

**Fix.** A run that fills the disk deletes every file that the last manifest does not need. If earlier leftovers or compaction may have been in the way, it then runs once more without either. A run that is only killed keeps its files, so the next still goes on from there.

**Test.** `a_backup_that_fills_its_disk_leaves_room_for_the_next` in `crates/cli/tests/cluster/team/restores.rs`.
