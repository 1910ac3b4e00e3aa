# A plain struct arrived changed

**Found by** independent testing of values.

**How it showed.** Between typed tasks, a field under a one-way `rename_all` arrived as its default. `Resize(None, Some(256))` arrived as `Resize(Some(256), None)`. An empty list that was skipped arrived as its default.

**Cause.** To let `deserialize_with` work, a typed value was compared only if it skipped a named field, and then only by the total of skipped fields.

**Fix.** [Every value is compared](../values.md#always-comparing), field by field. Modules get the fix when they are built again, which also changes their keys for reuse.

**Tests.** `sdk/rust/kiln/src/payload/lost_fields.rs`.

Independent testing of that fix got four more through, which are now refused: a `#[serde(other)]` enum took the poison and so looked unread, two tuples shifted in ways that passed for conversions, and `line1` was not traced back to `line_1`.

**Still open.** A field or a variant that is renamed, for writing only, to a sibling's name arrives as that sibling. Under `flatten`, `tag` or `untagged`, Serde does not list a struct's names. A field with `rename(deserialize = "other")` then looks exactly like `skip_deserializing`.
