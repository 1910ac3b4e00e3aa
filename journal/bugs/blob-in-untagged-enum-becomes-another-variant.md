# Between tasks, a `Blob` in an untagged enum can arrive as an earlier variant

**Found** independently, at caaf656.

**How it showed.** With `enum Config { Inline(Options), File(Blob) }`, where all of `Options`' fields are optional, a child that was sent `File` got `Inline`, and succeeded.

**Cause.** Serde takes the first variant that accepts the value, and a handle is a map to it, which such a struct accepts.

**Still open.** No fix was tried. Serde buffers the value before any variant sees it, so a handle must be one of Serde's own kinds of value, and each kind suits some earlier variant:
text would become a `String`. One that suits none, such as a newtype, could no longer pass through a `serde_json::Value`. Put the handle's variant first, or give the struct `deny_unknown_fields`.

**Test.** `a_handle_in_an_untagged_enum_is_not_taken_for_a_struct_of_optional_fields` in `sdk/rust/kiln/src/payload.rs`, which is expected to fail.
