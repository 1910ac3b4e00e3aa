# `--times real` left out symlinks, folders and the image

Found by independent testing of `kiln exec`. `find -newer` passed over a new symlink, and `make` over a changed header of the image.

**Cause.** The view looked up only files in the table, and an image kept the times of only twelve kinds of file.

**Fix.** The view dates all that is in a mount. An image has a second table, of all its files, which only commands with real times see, so compiles are still shared between machines.

**Test.** `native::times::a_script_sees_real_times_whatever_it_reads_and_is_called`.

**Cost.** A row for each file of an image, whose handle now changes with any file's time. A native program with real times runs again when a folder that it entered gains a name.
