# Stale code was built if an older file replaced a watched one before any build had succeeded

**Found** independently, in the fixes that followed bdb6977, which has it too.

**How it showed.** After a failed first build, the module had the text that the file had before.

**Cause.** What a build script watches was recorded only once a build had succeeded.

**Fix.** [The check of build scripts' runs](rev2client-older-file-under-plain-build-script.md) needs no record of Kiln's own. Build scripts' own
sources are now noted after a failed build too.

**Test.** `an_older_file_is_noticed_by_a_build_script_that_only_a_failed_build_ran` in `crates/cli/tests/writing/rebuilding.rs`. It was seen to fail
without the fix. The script and its control now hold.
