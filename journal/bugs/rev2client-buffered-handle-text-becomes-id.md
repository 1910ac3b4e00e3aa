# A handle's text reached a task as an id, or as another variant, if Serde buffered it

**Found** independently, in a test of the fix of flattened trees, which caused it.

**How it showed.** A flattened `serde_json::Value` got `{"$kiln::blob": 0}` in place of the text that was given, and the job succeeded.

**Cause.** A fix for `revclient-flattened-tree-defeats-reuse` gave Serde's buffers the handle, and decoded again with text only if that failed. An
untyped value accepts anything, so it never failed.

**Fix.** That fix is undone, since a wrong answer is worse than a root that runs again. Its bug was
[fixed later in another way](revclient-flattened-tree-defeats-reuse.md).

**Test.** `a_handle_in_a_tagged_enum_is_its_text_to_an_untyped_value` in `crates/cli/tests/cluster/values.rs`. It was not run with the undone fix. The
script failed with that, and holds.
