# A program's bad pointer was called a stack overflow

**Found** independently, at bdb6977.

**How it showed.** A crash 48 calls deep, or just below null, failed the task, and lost its exit code, output and files.

**Cause.** The depth of the backtrace and the faulting address were taken as proof.

**Fix.** Only the stack pointer tells the two apart. Wasmtime's core dump, which copies no memory, gives access to it after a trap. An overflow needs
both a wrapped address and a stack pointer at or below zero. Each trap now walks the stack twice. The program in `lines.rs` had relied on the old
guess, and now has a stack pointer; its assertions are unchanged.

**Test.** `a_bad_pointer_is_a_crash_at_any_depth_and_not_a_stack_overflow` in `crates/sandbox/tests/sandbox/wasi.rs`. It failed without the fix. The
script holds, with its trigger and without.
