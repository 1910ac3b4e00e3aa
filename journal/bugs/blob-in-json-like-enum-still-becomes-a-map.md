# A blob in a JSON-like untagged enum still silently becomes a map

**Found** independently. [A fix](blob-in-untagged-enum-becomes-another-variant.md) left it.

**How it showed.** `File(blob)` arrived as the earlier `Map` variant, in an enum that also had a `List`.

**Cause.** In the checking decode a handle looks like a list, which that variant takes, so no more handles are counted.

**Still open.** Every kind of value that Serde can buffer suits some variant of such an enum, so no disguise will do. Put the handle's variant first.
[Its script](../../testing/known-bugs/answers/blob-in-json-like-enum-still-becomes-a-map) shows it.
