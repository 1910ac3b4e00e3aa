# A cached task with a tree in a flattened struct or tagged enum ran again after any edit

**Found** independently, in a test of [an earlier fix](guest-handle-in-untyped-value.md), which caused it.

**How it showed.** A cached root ran again after each edit to a file that it never read.

**Cause.** Serde buffers such values before it knows their fields' types. A handle from a command line may be wanted as text, so the SDK asked for its
text, which depends on the whole tree.

**Fix.** The SDK first decodes with a seal in place of each such handle: bytes that only a `Blob` or a `Tree` can open. That value stands only if
every seal was opened and no error was made on the way, not even one that Serde swallowed. Otherwise it decodes again, with text. An earlier try did
not count errors, and [gave a task the wrong variant of an enum](sealed-handle-picks-another-variant.md).

**Test.** `a_buffered_handle_is_asked_for_its_text_only_if_something_else_takes_it` in `sdk/rust/kiln/src/payload.rs` fails with the fix switched off.
The script and its control now hold.

**Still open.** If an untagged enum tries another variant first, or the same arguments hold a handle as text, the task still depends on all of each
buffered tree. `a_handle_in_a_later_variant_of_an_untagged_enum_is_not_asked_for_its_text` shows it, and is expected to fail.
