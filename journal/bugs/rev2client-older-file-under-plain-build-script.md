# Stale code ran after an older file replaced one that a build script reads without naming it

**Found** independently, in the fixes that followed bdb6977, which has it too.

**How it showed.** The source said 1, and the job said 2.

**Cause.** Kiln noted only the files that Cargo lists. For a script with no `rerun-if-changed` it lists none, and goes by the package's newest file.

**Fix.** Before each build, Kiln looks at Cargo's record of every run of a local build script. If anything that the script watches has a status change
time after that run, the record is removed, so that the script runs again. For a script that names nothing, that is the package's files and folders,
so a deleted file counts too. This replaces the hash of watched folders. It costs one `git ls-files` or walk for each such script, and a script runs
again after a mere `chmod`. Neither was timed.

**Test.** `a_build_script_that_names_no_files_runs_again_only_if_one_is_older_or_gone` in `crates/cli/tests/writing/rebuilding.rs`. It was seen to
fail without the fix. The script and its control now hold.
