# Loaded modules took a node past its memory

**Found** independently, in a test of the fix of [damaged modules](core-rotten-module-poisons-reuse.md), which caused it.

**How it showed.** Two users' sleeping guests held 1,818 MiB of modules, on a node whose budget was 1,344.

**Cause.** Loaded modules had become memory that the kernel cannot reclaim, and were bounded only for each user.

**Fix.** The bound of 896 MiB is now the node's, checked before a module is copied, and idle ones are dropped to make room. Each user may still have
32 MiB beyond it, so that nobody can keep small modules out. An attempt whose module does not fit is handed back, so users with large modules can now
keep each other off a node.

**Test.** `a_module_counts_against_the_node_for_as_long_as_anything_holds_it` in `crates/sandbox/src/module/mapped.rs` replaces the test of the bound
for each user, and cannot be run without the fix. The script failed without it, and holds.

That trade was [a bug of its own](rev2client-sleepers-keep-others-modules-out.md), since fixed.
