# A cached task runs again if its argument has a `HashMap` directly inside a tagged enum

**Found** independently, as a gap in [an earlier fix](hashmap-argument-defeats-reuse.md).

**How it showed.** Equal jobs reused nothing.

**Cause.** Such a map is not sorted as it is encoded.

**Still open.** [Its script](../../testing/known-bugs/other/tagged-hashmap-defeats-reuse) shows it.
