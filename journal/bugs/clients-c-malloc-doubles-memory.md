# A C task with 512 MiB could not `malloc` 260 MiB

**Found** independently, at bdb6977.

**How it showed.** It failed with `memory_limit`, where a Rust task did not.

**Cause.** `zig cc` links Zig's own `malloc`, which rounds each block up to a power of two.

**Fix.** C projects use the compiler and the C library that C inside crates already did. Linking only that library's `malloc` was tried first, and
dropped: Zig's library has other functions that call its own allocator directly. A C project now needs npm as well as pip, a `zig` on the `PATH` is
not used, and the stack is 8 MiB, down from 16.

**Test.** `malloc_takes_about_what_it_is_asked_for` in `crates/cli/tests/writing/c_projects.rs`. It failed without the fix. The script holds, with its
trigger and without.
