# A build gave stale code if a folder above one that a build script watches was swapped for an older one

**Found** independently. [An earlier fix](rev2client-older-file-under-plain-build-script.md) caused it.

**How it showed.** After `mv assets.bak assets`, every build had the files of the folder that was gone.

**Cause.** Only the times at and below the watched path were looked at, and renaming a folder above changes none of them.

**Fix.** After each run of a script, Kiln also notes which inodes it watched.

**Test.** `an_older_folder_is_noticed_above_one_that_a_build_script_watches` in `crates/cli/tests/writing/rebuilding.rs`. It fails on a build from before the fix. The script now holds.
