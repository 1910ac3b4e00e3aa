# A generated header that a `Makefile` named was uploaded

**Found by** independent testing of uploads.

**How it showed.** An untracked `secrets.h` passed for new work, since only a `Makefile` and a `.ino` mentioned it.

**Cause.** The commit was searched for the name only in files of certain endings.

**Fix.** The guess is deleted: see [the one rule](../ninja-uploads.md).

**Test.** `only_the_nearest_checkout_says_which_files_are_sources`.
