# Between tasks, a `Blob` in an untagged enum can arrive as an earlier variant

**Found** independently, at caaf656.

**How it showed.** With `enum Config { Inline(Options), File(Blob) }`, where all of `Options`' fields are optional, a child that was sent `File` got `Inline`, and succeeded.

**Cause.** Serde takes the first variant that accepts the value, and a handle is a map to it, which such a struct accepts.

**Fix.** Such a value is refused. If a decode showed Serde a handle as a map, and took fewer handles than it met, the SDK decodes again with handles that look like lists.
An ignored field or a `serde_json::Value` takes a list as well, and a struct or a map does not. So if more handles are then taken, one had been mistaken. The second value is
thrown away, so unlike [the seals](seal-leaks-into-a-value.md) it cannot reach a task. To refuse every handle that nothing took would have broken ignored fields and untyped values.

**Cost.** A value from a task is decoded twice, and briefly held twice, if it has a handle in an ignored field or an untyped value. Its time was not measured. The test module grew by under 3 KB.

**Replaced.** Counting missed some and refused others. [The second decoding is gone](../values.md), and such a value now arrives.

**Test.** `a_handle_in_an_untagged_enum_is_not_taken_for_a_struct_of_optional_fields` and `a_handle_arrives_beside_one_that_was_taken_twice` in `sdk/rust/kiln/src/payload/tests.rs`.
