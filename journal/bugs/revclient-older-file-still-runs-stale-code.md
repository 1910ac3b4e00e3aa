# After an older file replaced a source, the old code could still run

**Found** independently, in a test of the fix of [stale modules](client-stale-module-after-undo.md).

**How it showed.** It did so in a crate that only a failed build had compiled, and in a folder that a build script watches.

**Cause.** Sources were recorded only after Cargo had succeeded, and a folder had no hash.

**Fix.** Sources are also taken from the compiler's own lists, after any build. One that an interrupted build left unrecorded is judged by its time of
change. A watched folder is recorded by its files' stamps.

**Test.** `an_older_file_is_noticed_in_a_crate_that_only_a_failed_build_compiled` and
`an_older_file_is_noticed_in_a_folder_that_a_build_script_watches` in `crates/cli/tests/writing/rebuilding.rs`. They failed without the fix, and the
script holds.

Files that build scripts watch [were fixed later](rest-build-script-misses-older-file.md).
