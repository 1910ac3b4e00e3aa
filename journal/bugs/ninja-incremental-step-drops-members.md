# A step that updates its output lost what had not changed

**Found** by independent testing of how results are written, at de893528.

**How it showed.** A packer's archive had only the edited asset.

**Cause.** The archive was hidden, but the packer's notes of what was in it were not.

**Fix.** The outputs of a step that changed other files too are not hidden. See [the design](../one-writer.md).

**Test.** `a_step_that_removes_its_old_output_or_keeps_notes_on_it_does_as_under_ninja` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** Less reuse of such steps.
