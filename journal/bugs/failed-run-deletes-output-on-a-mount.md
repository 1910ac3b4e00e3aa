# A `kiln run` that could not write into a mounted subfolder first deleted old outputs there

**Found** independently, at d3f51a3.

**How it showed.** It failed, and a page that the new build had dropped was gone although the old index remained.

**Cause.** A rename that failed with `EXDEV` was taken for an overlay's lower folder, which is deleted for good.

**Fix.** What is removed on another mount is kept in [that mount's staging folder](exec-output-fails-across-mounts.md) until the end.

**Test.** `a_run_that_fills_a_mount_puts_back_what_it_removed_there` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix.
The script and its control now hold.
