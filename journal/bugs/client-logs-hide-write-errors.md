# `kiln logs` exited 0 when it could not write the log, and `kiln run` aborted on a closed pipe

**Found** independently, at bdb6977.

**How it showed.** `kiln logs JOB > /dev/full` succeeded. `kiln run 2>&1 | head -1` died of SIGABRT while it compiled.

**Cause.** Any error in writing was taken for a reader that had gone. The toolchain used `eprint!`, which panics.

**Fix.** Only a broken pipe ends `kiln logs` quietly. It also fails if a stored log could not be read, which has no test. The toolchain ignores errors
on standard error.

**Test.** `logs_that_cannot_be_written_fail_the_command` in `crates/cli/tests/cluster/values.rs`, and
`a_build_needs_neither_the_lock_on_its_folder_nor_an_open_standard_error` in `crates/cli/tests/writing/rebuilding.rs`. They failed without the fix.
The script holds, with its trigger and without.
