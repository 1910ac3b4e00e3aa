# A value that decodes rightly is refused, if an earlier untagged variant has a list where a later one has a handle

**Found** independently. [A fix](blob-in-untagged-enum-becomes-another-variant.md) caused it, and is kept, since a wrong refusal is better than a wrong value.

**How it showed.** The task failed, and was told to put the handle's variant first. A `Deserialize` that unwraps a `Value` as an object can also panic.

**Cause.** In the checking decode a handle looks like a list, so the earlier variant gets further, and counts another handle twice.

**Still open.** No fix has been tried. To count distinct handles would miss a mistaken one that is also taken elsewhere.
[Its script](../../testing/known-bugs/answers/untagged-value-that-arrived-whole-is-refused) shows it.
