# `kiln run -o build/../game` deleted the user's files in `game`

**Found** independently, at bdb6977.

**How it showed.** With no `build` yet, the run took `game` for new. `kiln new scratch/../pipeline` overwrote a project in the same way.

**Cause.** The path was checked, then its folders were made, which changed where it led, and then it was used.

**Fix.** The folder is made and opened first, and the open folder is checked under its lock. The check before the job works out where the
path will lead. `kiln new` makes its folder first, and no longer takes an error for an empty folder.

**Test.** `a_path_through_a_folder_that_is_missing_gets_past_no_guard` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
