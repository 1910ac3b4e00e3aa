# `kiln run` deleted a symlink that the user had added to an output

**Found** by independent testing of the clients.

**How it showed.** A link to the user's mods was removed, and a link that she had pointed elsewhere was reset, with no warning.

**Cause.** The guard saved only regular files, and symlinks had no receipts.

**Fix.** Symlinks have receipts, and one without is saved as a symlink.

**Cost.** Marks of earlier releases have no receipts for symlinks, so the first run that changes one saves it needlessly.

**Test.** `a_run_saves_the_symlinks_that_the_user_added_or_changed_and_not_its_own`.
