# Under Cargo's first resolver, a task crate ran with default features that had been turned off

**Found** independently, at bdb6977.

**How it showed.** In a virtual workspace with no `resolver` line, a task ran with a feature that `cargo tree` showed as off.

**Cause.** That resolver gives the flags for features to the package of the working folder, and not to the one that `--package` names.

**Fix.** A member's module is built with its own `--manifest-path`.

**Test.** `a_module_has_only_the_features_that_were_asked_of_it_under_the_first_resolver` in `crates/cli/tests/writing/rebuilding.rs`. It failed
without the fix. The script holds, with its trigger and without.
