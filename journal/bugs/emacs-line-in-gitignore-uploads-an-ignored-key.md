# An Emacs line in `.gitignore` uploaded an ignored key, or kept a tarball off the farm

**Found by** independent testing of uploads.

**How it showed.** With `\#*\#` in it, a new folder of a checkout sent an ignored header, and a tarball sent nothing.

**Cause.** Kiln read `.gitignore` with the strict parser of `.kilnignore`, and then dropped the file or the whole folder.

**Fix.** Kiln no longer reads `.gitignore`. The guess is deleted: see [the one rule](../ninja-uploads.md).

**Test.** `only_the_nearest_checkout_says_which_files_are_sources`. `a_project_without_git_is_told_the_one_line_that_sends_it`.
