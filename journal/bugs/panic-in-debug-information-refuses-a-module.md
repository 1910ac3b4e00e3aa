# A panic while reading debug information would have refused a sound module

**Found** by reading, at b2310fb. No module is known that causes one.

**Cause.** The fallback joined the reader's thread, but a release build aborts on a panic.

**Fix.** If the compiler's process crashes, it is run once more without the debug information. That also covers a stack that overflows, and memory that runs out, which catching a panic would not.
A module that crashes the compiler in any case now does so twice.

**Test.** `the_compilers_exit_says_whose_fault_a_failure_is` in `crates/sandbox/tests/compiler.rs`, with a compiler that aborts unless it is told to leave the lines out.
