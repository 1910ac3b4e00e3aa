# A hand-edited output was hidden from its step, and replaced

**Found** by independent testing of how results are written, at de893528.

**How it showed.** `msgmerge -U` in an in-source build left an empty file of translations.

**Cause.** Every old output in the build folder was hidden.

**Fix.** One is hidden only if a step made it out of nothing and it is unchanged, or if the command begins by overwriting it. See [the design](../one-writer.md).

**Test.** `an_output_that_was_once_edited_is_shown_to_its_step_from_then_on` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** A script sees the outputs that plain Ninja made, as it does under Ninja.
