# K8: after an upgrade of Wasmtime, a reused result's NaNs could differ from a new run's

**Found** by reading the code, before bdb6977.

**How it showed.** It was never seen in a run.

**Cause.** Where both operands are NaNs, the compiler's order of operands decides which payload survives, and no key named the compiler.

**Fix.** Native `Nans` now carry Wasmtime's version, so keys differ, and a node of another version taints what it runs. An upgrade of Wasmtime
therefore ends the reuse of all earlier results, unless `canonical_nans` is set. The disk and wire formats changed.

**Test.** `native_nans_name_the_version_of_wasmtime_that_is_built` in `crates/types/src/nans.rs` fails if the version is left behind. It cannot be run
without the fix, and no second version of Wasmtime was tried.
