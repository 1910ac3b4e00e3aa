# A build gave stale code if an edit got an older time after a build with other flags had seen it

**Found** independently, at 17a8669.

**How it showed.** A build with `--release` had the code from before the edit.

**Cause.** Kiln kept one hash for each file, while Cargo keeps a fingerprint for each profile and set of features.

**Fix.** [The same as for a file that is replaced during a build](older-file-during-build-stays-stale.md).

**Test.** `an_edit_that_a_build_with_other_flags_has_seen_is_noticed_once_it_is_made_older` in `crates/cli/tests/writing/rebuilding.rs`. It was seen
to fail without the fix. The script and its control now hold.
