# `kiln run` fsynced no folder, so a power loss after it succeeded could leave old or mixed outputs

**Found** by reading, at bdb6977.

**How it showed.** It was only read. No power loss was tried.

**Cause.** Files were synced while they were staged, but their renames and removals never were.

**Fix.** After its moves, the writer fsyncs each folder that it changed, or the file system if there are over 256 on a local disk. So it
does for the output folder and its mark when it makes them. If that fails, the moves are undone. The time was not measured.

**Test.** `a_run_fails_and_changes_nothing_unless_the_folders_that_it_changed_are_fsynced` in `crates/store/tests/store/local_disk.rs`. It
was seen to fail without the fix. There is no script.
