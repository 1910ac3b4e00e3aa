# A variant of an untagged enum arrived as an earlier one that is written alike

**Found** by independent testing of the SDK. The documents had called it a limit.

**How it showed.** A parent passed `Percent(50)` of `enum Size { Pixels(u32), Percent(u32) }`. Its child got `Pixels(50)`, and the job succeeded.

**Cause.** The sender compared only what its value and the copy wrote, which is the same.

**Fix.** It also compares the variants' names, from `Debug`. [values.md](../values.md#variants-that-write-the-same) has the options, and the case that no fix can reach.

**Test.** `sdk/rust/kiln/tests/variants.rs`.

**Cost.** A value with `tag`, `untagged` or `flatten` is read once more and formatted twice. That was not timed.
