# A `.kilnignore` that was saved as UTF-16 excluded nothing

**Found** independently, at f6924c37.

**How it showed.** `kiln put` uploaded the secret that it named, and exited with 0.

**Cause.** Each pattern had NULs in it, and so matched no name. Git does the same, but it shows what it will add before anything leaves the machine.

**Fix.** A file with a NUL is refused, and so is one whose lines end only in carriage returns. To decode it would mean guessing, where it has no byte order mark.

**Test.** `an_ignore_file_that_was_saved_so_*` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix.
