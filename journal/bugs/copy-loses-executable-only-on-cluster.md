# `cargo test` kept a copied script executable, and let a task catch a panic

**Found** independently, at d3f51a3.

**How it showed.** Both tasks passed their tests. On a cluster one stored another tree, and the other failed.

**Cause.** The test host read modes from this machine's disk, and judged an attempt only by how its thread ended.

**Fix.** A file is stored as executable only if it was mounted so. The first panic or refusal on an attempt's thread is its result, even if it is
caught. For that the test host adds to the panic hook.

**Test.** `only_a_file_that_was_mounted_executable_is_stored_so` and `a_task_cannot_catch_what_ends_a_guest` in `testing/guests/probes/src/rules.rs`.
Both were seen to fail without the fix. The script and its control now hold.
