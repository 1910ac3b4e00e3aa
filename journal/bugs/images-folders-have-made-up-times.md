# An image's folders and symlinks had made-up times

**Found** by independent testing of commands.

**How it showed.** A script that saw real times on files saw 2000-01-01 on `/bin`.

**Cause.** The image's table of real times had rows only for files, and an import dated nothing else.

**Fix.** It has a row for everything below the root. An import takes those times from the layers, and dates a folder that has no entry at 0, so that two imports still give one handle.

**Test.** `a_script_sees_the_times_of_an_images_folders_and_symlinks` and `folders_and_symlinks_keep_their_times`.

**Cost.** A command that sees real times runs again when a name is added to any folder of the image that it passed through. Compiles and plain tools do not.
