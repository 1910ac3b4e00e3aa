# `--features` was dropped from the dependencies of a task crate outside the workspace

**Found** independently, at bdb6977.

**How it showed.** One job had a library with the feature in its root, and without it in a child.

**Cause.** Cargo takes no features for such a crate. Kiln checked only that crate's own, and not those of what it uses.

**Fix.** It compares every library in that module with the project's own build, and refuses if a feature is missing, as the documents said. With
`--no-default-features` such a module still gets the defaults, as they also say.

**Test.** `a_feature_that_cannot_reach_a_library_of_an_outside_module_is_refused` in `crates/cli/tests/writing/rebuilding.rs`. It failed without the
fix. The script holds, with its trigger and without.
