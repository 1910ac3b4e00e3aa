# A plain struct arrived changed

**Found by** independent testing of values.

**How it showed.** Between typed tasks, a field under a one-way `rename_all` arrived as its default. `Resize(None, Some(256))` arrived as `Resize(Some(256), None)`. An empty list that was skipped arrived as its default.

**Cause.** To let `deserialize_with` work, a typed value was compared only if it skipped a named field, and then only by the total of skipped fields.

**Fix.** [Every value is compared](../values.md#always-comparing), field by field. Modules get the fix when they are built again, which also changes their keys for reuse.

**Tests.** `sdk/rust/kiln/src/payload/lost_fields.rs`.

**Still open.** Under `flatten`, `tag` or `untagged`, Serde does not list a struct's names. A field with `rename(deserialize = "other")` then looks exactly like `skip_deserializing`.
