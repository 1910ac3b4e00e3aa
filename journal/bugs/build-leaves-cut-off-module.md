# `kiln build -o` on a full disk left a cut-off module, which `make` would take for built

**Found** independently, at bdb6977.

**How it showed.** The command exited 1, and the file had a new time.

**Cause.** The file was neither removed on an error nor synced, so an error that a file server reports late was missed too.

**Fix.** `kiln build -o` and `kiln trace -o` sync the file, and remove it if anything fails. `kiln trace -o` also no longer panics on a name
that is not UTF-8, which has no test.

**Test.** `a_file_that_cannot_be_written_whole_is_removed` in `crates/cli/tests/cluster/local_disk.rs`, through `kiln trace`. It was seen to
fail without the fix. There is no script.
