# A blob in a JSON-like untagged enum still silently becomes a map

**Found** independently. [A fix](blob-in-untagged-enum-becomes-another-variant.md) left it.

**How it showed.** `File(blob)` arrived as the earlier `Map` variant, in an enum that also had a `List`.

**Cause.** In the checking decode a handle looks like a list, which that variant takes, so no more handles are counted.

**Fix.** [A handle is inside several `Some`s](../values.md), which no list, map or struct takes, so it arrives.

**Test.** `sdk/rust/kiln/src/payload/properties.rs`.
