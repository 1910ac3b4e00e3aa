# A handle's text reached a task as an id, or as another variant, if Serde buffered it

**Found** independently, in a test of the fix of flattened trees, which caused it.

**How it showed.** A flattened `serde_json::Value` got `{"$kiln::blob": 0}` in place of the text that was given, and the job succeeded.

**Cause.** A fix for `revclient-flattened-tree-defeats-reuse` gave Serde's buffers the handle, and decoded again with text only if that failed. An
untyped value accepts anything, so it never failed.

**Fix.** That fix is undone, since a wrong answer is worse than a root that runs again. So its bug stayed
open until [values were written again](../values.md). Not tried: a host call that gives a handle's text without recording
it, and recording it only if no `Blob` or `Tree` takes it back.

**Test.** `a_handle_in_a_tagged_enum_is_its_text_to_an_untyped_value` in `crates/cli/tests/cluster/values.rs`. It was not run with the undone fix. The
script failed with that, and holds.
