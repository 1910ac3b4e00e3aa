# A value that decodes rightly is refused, if an earlier untagged variant has a list where a later one has a handle

**Found** independently. [A fix](blob-in-untagged-enum-becomes-another-variant.md) caused it, and is kept, since a wrong refusal is better than a wrong value.

**How it showed.** The task failed, and was told to put the handle's variant first. A `Deserialize` that unwraps a `Value` as an object can also panic.

**Cause.** In the checking decode a handle looks like a list, so the earlier variant gets further, and counts another handle twice.

**Fix.** [The checking decode is gone](../values.md).

**Test.** `a_value_arrives_as_it_was_sent_or_is_refused_and_never_without_need` in `sdk/rust/kiln/src/payload/properties.rs`.
