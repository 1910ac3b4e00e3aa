# A cached task with a tree in a flattened struct or tagged enum ran again after any edit

**Found** independently, in a test of [an earlier fix](guest-handle-in-untyped-value.md), which caused it.

**How it showed.** A cached root ran again after each edit to a file that it never read.

**Cause.** Serde buffers such values before it knows their fields' types. A handle from a command line may be wanted as text, so the SDK asked for its
text, which depends on the whole tree.

**Fix.** The SDK first decodes with made-up text, to learn which handles a `Blob` or a `Tree` takes back. It then decodes with bytes in those places,
which no string or JSON value accepts, and true text elsewhere. It keeps that value only if it decodes and the same handles are taken back, and
otherwise uses true text throughout. So values are as before, unlike with [the first try](rev2client-buffered-handle-text-becomes-id.md), and the host
still records all that it reveals. An untagged enum whose first fitting variant is a `String` still takes the text, as it would from JSON. A value
with such a handle is decoded up to three times, which a hand-written `Deserialize` can notice; the time was not measured.

**Test.** `a_handle_that_serde_buffers_is_described_only_if_it_is_wanted_as_text` in `sdk/rust/kiln/src/payload.rs`, and
`a_tree_in_a_tagged_enum_counts_only_for_what_is_read_of_it` in `crates/cli/tests/cluster/guests.rs`. Both failed with the fix switched off. The
script holds, with its trigger and without.
