# A cached task with a tree in a flattened struct or tagged enum ran again after any edit

**Found** independently, in a test of [an earlier fix](guest-handle-in-untyped-value.md), which caused it.

**How it showed.** A cached root ran again after each edit to a file that it never read.

**Cause.** Serde buffers such values before it knows their fields' types. A handle from a command line may be wanted as text, so the SDK asked for its
text, which depends on the whole tree.

**Fix.** At first, none. Two tries decoded first with a seal in place of the text, to learn whether only a `Blob` or a `Tree` takes it. One [gave a task the
wrong variant of an enum](sealed-handle-picks-another-variant.md). The other also counted the errors that Serde swallows, and still [leaked the seal
into a value](seal-leaks-into-a-value.md). Serde lets any type copy what it has buffered without a word, so the SDK cannot prove that the text was not
used. A task that runs again is better than one that is given a wrong value.

**A third try** [writes the value again](../values.md), which shows who took each handle, and never gives a task the value that had the stand-in.

**Test.** `the_text_of_a_buffered_handle_is_asked_for_only_if_the_value_depends_on_it` in `sdk/rust/kiln/src/payload/tests.rs`.
