# A number given as the tag of a flattened or nested enum still picked another variant

**Found** independently. It was there at d3f51a3, and [the first fix](number-picks-another-variant.md) left it.

**How it showed.** With variants named `"1"` and `"2"` under `#[serde(flatten)]`, `{"version": 1}` gave the one named `"2"`.

**Cause.** Serde buffers such a value, and takes a buffered `u64` for a variant's index without asking the decoder.

**Fix.** The decoder gives a number that fits as a `u32`, which Serde refuses as a tag, and which every visitor of a `u64` takes. So there the tag must be given as text, `"1"`.
Maps' keys are given as before.

**Test.** `a_number_names_a_variant_and_is_never_its_index` in `crates/client/tests/values.rs`. It was seen to fail without the fix. The script and its control now hold.
