# A task was given the SDK's private bytes in place of a handle's text

**Found** independently. [A fix that never landed](revclient-flattened-tree-defeats-reuse.md) caused it.

**How it showed.** A catch-all map beside a flattened enum held the seal, and the job succeeded.

**Cause.** A seal that a `Blob` had opened could also have been copied by a type that takes any bytes.

**Fix.** That fix was undone.

**Test.** `a_handle_that_is_read_twice_is_its_text_to_a_reader_that_takes_any_bytes` in `sdk/rust/kiln/src/payload/tests.rs`. It was not run with the fault
in place; the script failed then, and now holds.
