# A misspelt field in an argument became a default

**Found** by a review of the known issues.

**How it showed.** With `{"levle": 3}` for a struct that has `level: Option<u32>`, the task ran with `None`, and succeeded.

**Cause.** Serde drops unknown fields. With JSON or `Call::named` the sender has no type to compare with.

**Fix.** If decoding has ignored a value, the task reads its arguments again and notes each struct's keys. It refuses a struct that dropped a key while it lacked a field. A key that the type itself writes, as with `skip_deserializing`, is no mistake.
Refusing every unknown key was rejected: a struct that has all its fields is right, and the manual allows it.

**The first fix missed** `flatten`, `tag` and `untagged`, where Serde reads from a buffer of its own and the decoder never sees a key being dropped. [Comparing the bytes](../values.md#options) would refuse aliases and conversions.
Now the task writes the value that it has read, and doubts each buffered key that is not written. It reads the arguments again with that key's value replaced by bytes that no type takes. If the value is the same, nothing read the key.
Leaving the key out was the alternative, but an alias that is given its default would then look misspelt.

**Cost.** Arguments that Serde buffers are read twice and written once. Under `flatten` every unknown key is refused, since Serde does not report a field there that `skip_serializing_if` leaves out.

**Tests.** `a_misspelt_field_is_refused_and_does_not_become_a_default` and `a_misspelt_field_is_refused_though_serde_buffers_its_struct`.

**Still open.**

- A key passes if anything else in the arguments has a field or a key of that name.
- A join with another type is not checked. That type need not be `Serialize`, so a field that is only written cannot be told from a misspelt one.
- Which of two variants that both fit was meant cannot be decided by any reader, since the two values have the same JSON.
- A map with no known key passes if the arguments also hold a struct without fields. Refusing it broke `an_infinity_does_not_pick_the_variant_that_would_drop_it`.
