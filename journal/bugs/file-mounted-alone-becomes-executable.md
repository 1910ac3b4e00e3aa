# A file that was mounted alone became executable

Found by independent testing of `kiln exec`. `--dir notes.txt -o .` changed the file from 644 to 755 if a native command wrote to it.

**Cause.** A blob has no executable bit, so the sandbox showed each mounted blob as a program.

**Fix.** The table of modes has a row for the top of each local mount. Even a compile gets the table if it has a local file as a mount. A blob that is mounted by its handle stays executable, since nothing else could make it so.

**Test.** `a_file_that_is_mounted_alone_has_its_own_mode`.

**Cost.** A local program that is mounted alone needs its executable bit, as it does to run here.
