# Two checkouts that shared `build.target-dir` ran each other's code

**Found** independently, at bdb6977.

**How it showed.** `kiln run stable/game` gave the result of nightly's task.

**Cause.** Kiln locked the workspace, while the files were in the target folder. Cargo also knows a local package only by its path inside the
workspace, so even builds in turn could share a fingerprint.

**Fix.** In any target folder but the workspace's own `target`, each workspace builds in a folder of its own, and the lock is a file there. Such
checkouts no longer share compiled dependencies.

**Test.** `checkouts_that_share_a_target_folder_each_get_their_own_code` in `crates/cli/tests/writing/rebuilding.rs`. It failed without the fix. The
script holds, with its trigger and without.
