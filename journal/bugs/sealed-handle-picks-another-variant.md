# A task was silently given the wrong variant of an untagged enum

**Found** independently. [A fix that never landed](revclient-flattened-tree-defeats-reuse.md) caused it.

**How it showed.** An argument with a handle's text arrived as `Nothing {}`, and not as `Note { input: String }`.

**Cause.** The SDK gave Serde bytes in place of text that an earlier variant had taken as a `Blob`, and took a value that decoded for proof that
nothing else wanted it.

**Fix.** That fix was undone.

**Test.** `a_handle_is_still_text_for_the_variant_after_one_that_took_it_as_a_blob` in `sdk/rust/kiln/src/payload/tests.rs`. It was not run with the fault
in place; the script failed then, and now holds.
