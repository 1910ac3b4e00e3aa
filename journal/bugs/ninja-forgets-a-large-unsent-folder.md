# `kiln ninja` never noticed an edit in a large unsent folder

Found by independent testing of `kiln ninja`. A step that packed 1,100 ignored files had no work after an edit to one. A new commit in a Git worktree went unnoticed too.

**Cause.** A missed folder of over 1,000 names or 256 MiB was silently left out of what the step depends on. Of a `.git` that is a file, only that file counted.

**Fix.** The limits are 20,000 and 1 GiB, and beyond them the step runs in every build, with a warning. A tool's installation is still exempt, or one large package in `~/.local/lib` would keep every Python step from settling. A `.git` file is followed.

**Test.** `an_edit_in_an_unsent_folder_is_noticed_however_large_that_is`, and `a_commit_in_a_worktree_is_noticed`.

**Cost.** Such a step never settles.
