# A C task whose `assert` was false succeeded

**Found** independently, at bdb6977.

**How it showed.** The job succeeded, and its result was reused.

**Cause.** `zig cc -O2` defines `NDEBUG`.

**Fix.** C projects are [built with plain clang](clients-c-malloc-doubles-memory.md), and with their folders' names hidden, since an assertion names
its file.

**Test.** `a_false_assertion_fails_the_task` in `crates/cli/tests/writing/c_projects.rs`. It failed without the fix. The script holds, with its
trigger and without.
