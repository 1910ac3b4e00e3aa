# An output that its step removed stayed, and was used

**Found** by independent testing of how results are written, at de893528.

**How it showed.** `rm -f $out; if enabled; then ...` left the old file once the option was off.

**Cause.** The old output was hidden, so nothing was removed.

**Fix.** A step that does not write a hidden output runs again, and sees it. See [the design](../one-writer.md).

**Test.** `a_step_that_removes_its_old_output_or_keeps_notes_on_it_does_as_under_ninja` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** One more run.
