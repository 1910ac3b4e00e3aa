# `kiln run . TASK 2` gave an enum the variant called `3`

**Found** independently, at d3f51a3.

**How it showed.** The job succeeded with a value that nobody had given. So it was with a number as the tag of a tagged enum.

**Cause.** Serde takes a number in the place of a variant's name for its index.

**Fix.** The decoder gives such a number as its digits, which name a variant or are refused.

**Test.** `a_number_names_a_variant_and_is_never_its_index` in `crates/client/tests/values.rs`. It was seen to fail without the fix. The script and
its control now hold.
