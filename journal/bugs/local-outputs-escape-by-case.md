# On a disk that ignores case, a job's outputs overwrote and deleted files outside their folder

**Found** independently, at bdb6977.

**How it showed.** A result with the folder `game`, and symlinks in `GAME`, made `kiln run` write through those. `Rock.png` and `rock.png`
became one file, with exit code 0.

**Cause.** Names were compared as bytes, so `GAME` was taken for new, and replaced `game`. Later steps used whole paths, which followed its
symlinks.

**Fix.** Each move opens its folder a name at a time, through no symlink. A name that was taken for new is moved in with `RENAME_NOREPLACE`,
or after a check where the file system lacks that. If a move fails, the earlier ones are undone, which also covers a disk that fills
meanwhile. `kiln exec -o` refuses a name that finds a file which is spelt otherwise. A replaced file cannot be put back on a file system
without hard links, and the error then says so.

**Test.** `outputs_follow_no_symlink_that_takes_a_folders_place_and_a_failure_undoes_every_move` and
`an_output_that_was_taken_for_new_replaces_nothing` in `crates/store/tests/store/local_disk.rs`. They make the same changes during the
download, since a test cannot mount such a disk. Both were seen to fail without the fix. The script, which does mount one, and its control
now hold.
