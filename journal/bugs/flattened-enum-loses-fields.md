# A flattened enum lost fields

**Found by** independent testing of values.

**How it showed.** Under `flatten`, an untagged `Rectangle { width, height }` arrived as `Square { width }`, and `Some(Signing { key_id: 7u128 })` as `None`.

**Cause.** An earlier fix. To accept `skip_deserializing` with `skip_serializing_if`, a flattened field that was not read left no trace in the digest, so a type that lacked the field compared equal.

**Fix.** That exception is deleted, with its test. Serde shows the two cases alike, so that pair of attributes is now refused under `flatten` whenever the field is written.

**Test.** `a_flattened_value_loses_no_field`.
