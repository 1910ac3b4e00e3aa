# A key that a Git filter kept out of commits was uploaded

**Found by** independent testing of uploads.

**How it showed.** A `clean` filter put a placeholder back, so Git called the file unchanged.

**Cause.** Silence from `git status` was taken to mean that the file had its committed bytes.

**Fix.** A file with a filter other than Git LFS counts as untracked, since Git holds other bytes. Without the filter, the same file is [sent like any edit](../ninja-uploads.md#what-cannot-be-fixed).

**Test.** `only_the_nearest_checkout_says_which_files_are_sources`.
