# A misspelt field in an argument became a default

**Found** by a review of the known issues.

**How it showed.** With `{"levle": 3}` for a struct that has `level: Option<u32>`, the task ran with `None`, and succeeded.

**Cause.** Serde drops unknown fields. With JSON or `Call::named` the sender has no type to compare with.

**Fix.** If decoding has ignored a value, the task reads its arguments again and notes each struct's keys. It refuses a struct that dropped a key while it lacked a field. A key that the type itself writes, as with `skip_deserializing`, is no mistake.
Refusing every unknown key was rejected: a struct that has all its fields is right, and the manual allows it.

**Test.** `a_misspelt_field_is_refused_and_does_not_become_a_default`.

**Still open.**

- Under `flatten`, `tag` and `untagged`, Serde reads from a buffer of its own, so the decoder never sees a key being dropped. [Comparing the bytes](../values.md#options) refuses aliases and conversions.
- A join with another type is not checked. That type need not be `Serialize`, so a field that is only written cannot be told from a misspelt one.
- Which of two variants that both fit was meant cannot be decided by any reader, since the two values have the same JSON.
