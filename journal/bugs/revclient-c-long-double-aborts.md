# A C task that printed or parsed a `long double` aborted

**Found** independently, in a test of the fix of [C's `malloc`](clients-c-malloc-doubles-memory.md), which caused it.

**How it showed.** `printf("%Lf")` and `strtold` trapped.

**Cause.** WASI's C library keeps those in an archive of their own, which was not linked.

**Fix.** It is now.

**Test.** The program in `crates/cli/tests/writing/c_projects.rs` parses one. `malloc_takes_about_what_it_is_asked_for` failed without the fix, and
the script holds.
