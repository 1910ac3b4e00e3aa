# Between tasks, a `Blob` in an untagged enum can arrive as an earlier variant

**Found** independently, at caaf656.

**How it showed.** With `enum Config { Inline(Options), File(Blob) }`, where all of `Options`' fields are optional, a child that was sent `File` got `Inline`, and succeeded.

**Cause.** Serde takes the first variant that accepts the value, and a handle is a map to it, which such a struct accepts.

**Fix.** Such a value is refused. If a decode showed Serde a handle as a map, and took fewer handles than it met, the SDK decodes again with handles that look like lists.
An ignored field or a `serde_json::Value` takes a list as well, and a struct or a map does not. So if more handles are then taken, one had been mistaken. The second value is
thrown away, so unlike [the seals](seal-leaks-into-a-value.md) it cannot reach a task. To refuse every handle that nothing took would have broken ignored fields and untyped values.

**Cost.** A value from a task is decoded twice, and briefly held twice, if it has a handle in an ignored field or an untyped value. Its time was not measured. The test module grew by under 3 KB.

**Still open.** The SDK can only count, since Serde does not say which variant it kept. A variant that takes a handle and then does not fit adds to the count, and can hide
a mistake elsewhere in the value. Always decoding twice would find more of these, at a cost to every handle in a tagged enum. Put the handle's variant first, or give the struct `deny_unknown_fields`.

**Test.** `a_handle_in_an_untagged_enum_is_not_taken_for_a_struct_of_optional_fields` in `sdk/rust/kiln/src/payload.rs` failed with the fix switched off.
`a_handle_that_is_buffered_ignored_or_untyped_is_not_refused` is a table of shapes that pass either way. `a_mistaken_handle_is_noticed_beside_one_that_was_taken_twice` shows the remainder, and is expected to fail. The script holds, and so does its control.
