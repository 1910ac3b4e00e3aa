# A cached root with a tree in a flattened struct or a tagged enum ran again after any edit

**Found** independently, in a test of the fix of [JSON arguments](client-json-is-not-serde-json.md), which caused it.

**How it showed.** It was never reused, though it read none of the edited files. An untagged enum also took a handle for its `String` variant.

**Cause.** Serde buffers such values before it knows their fields' types, and the decoder gave the buffer the handle's text. That made the task depend
on the whole tree.

**Fix.** A buffer is given the handle. Only if the value then does not fit is it decoded again with text. The decoder knows the buffer by its type's
name, which is private to Serde; if that changes, the test fails and tasks are only reused less.

**Test.** `a_handle_in_a_tagged_enum_is_read_only_if_it_is_wanted_as_text` in `crates/cli/tests/cluster/values.rs`. It was not run without the fix.
The script failed without it, and holds.
