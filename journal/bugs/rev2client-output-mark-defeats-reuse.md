# An output folder was stored as another tree each time that it was made

**Found** independently, in a test of the fix of copied marks, which caused it.

**How it showed.** A later stage that was given the folder ran again after every clean build.

**Cause.** The mark `.kiln-outputs` had begun to name its folder, and was stored like any other file.

**Fix.** A scan leaves the mark out.

**Test.** `equal_outputs_are_stored_as_equal_trees_wherever_they_were_written` in `crates/cli/tests/cluster/values.rs`. It failed without the fix, and
the script holds.
