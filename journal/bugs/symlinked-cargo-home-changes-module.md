# A module had other bytes if `CARGO_HOME` was reached through a symlink

**Found** independently, at 17a8669.

**How it showed.** The same project gave another handle, with other debug information.

**Cause.** The compiler knew a crate's files by two paths, and only one was remapped.

**Fix.** Cargo is given its home without symlinks. An empty `CARGO_HOME` counts as none, as it does for Cargo.

**Test.** `cargo_is_given_its_home_without_symlinks` in `crates/cli/tests/writing/rebuilding.rs`. It was seen to fail without the fix. The script and
its control now hold.
