# With `target-dir` set, generated code built to other bytes in each checkout

**Found** independently, in a test of the fix of [shared target folders](local-shared-target-dir.md), which caused it.

**How it showed.** Two copies of one project shared no results.

**Cause.** Each workspace's own folder under the shared one has a hash in its name, which reached the module through panic messages.

**Fix.** The target folder's path is remapped too.

**Test.** `generated_code_gives_the_same_bytes_in_each_checkout_that_shares_a_target_folder` in `crates/cli/tests/writing/rebuilding.rs`. It failed
without the fix, and the script holds.
