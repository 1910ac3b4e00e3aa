# A cached task runs again if its argument has a `HashMap` directly inside a tagged enum

**Found** independently, as a gap in [an earlier fix](hashmap-argument-defeats-reuse.md).

**How it showed.** Equal jobs reused nothing.

**Cause.** Such a map is not sorted as it is encoded. Serde hands over its entries one by one, as it does those of an `IndexMap`, and never names its
type. To sort them all would change a value whose order matters, so the encoder cannot fix this. A parent that is itself marked `cache` has the
same seed in every job, and does not meet it.

**Fix.** The sender [reads the value back](../values.md), and sorts the entries whose order did not survive.

**Test.** `equal_values_are_equal_arguments` in `sdk/rust/kiln/src/payload/properties.rs`.
