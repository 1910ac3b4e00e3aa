# After a change to Cargo.toml was undone, the changed code still ran

**Found** independently, at bdb6977.

**How it showed.** Going from version 0.1.0 to 0.2.0 and back ran 0.2.0's module. So did putting an older copy of a source back with `mv`.

**Cause.** Cargo puts no hash in the name of a local package's `cdylib`, so packages of one name shared a file while each had its own fingerprint. It
also notices only sources that are newer than its last build.

**Fix.** Kiln sets the variable with which Cargo hashes that name. It is the one that Rust's own build uses and is not documented, so the test guards
it. Kiln also records a hash of each source, and discards Cargo's fingerprints if one has changed without becoming newer. Each build now reads its
local sources a few times more, which was not timed.

**Test.** `undoing_a_change_of_version_undoes_it_in_the_module` and `a_source_that_an_older_file_replaces_is_built_again` in
`crates/cli/tests/writing/rebuilding.rs`. They failed without the fix. The script holds, with its trigger and without.
