# A cached task with a tree in a flattened struct or tagged enum ran again after any edit

**Found** independently, in a test of [an earlier fix](guest-handle-in-untyped-value.md), which caused it.

**How it showed.** A cached root ran again after each edit to a file that it never read.

**Cause.** Serde buffers such values before it knows their fields' types. A handle from a command line may be wanted as text, so the SDK asked for its
text, which depends on the whole tree.

**Fix.** None. A second try decoded with made-up text to learn which handles a `Blob` or a `Tree` takes back, and then with bytes in those places. It was
undone, since it [gave a task the wrong variant of an enum](sealed-handle-picks-another-variant.md). Serde swallows the errors of an untagged enum's
variants, so the SDK cannot learn whether text was used as well.

**Still open.** [Its script](../../testing/known-bugs/other/revclient-flattened-tree-defeats-reuse) shows it.
