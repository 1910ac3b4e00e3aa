# A cached task that was given a `HashMap` ran again in every job

**Found** independently, at 17a8669.

**How it showed.** Four equal jobs reused nothing. With a `BTreeMap` they did.

**Cause.** A hash map's order comes from its task's seed, and was encoded as it came.

**Fix.** The encoder sorts the hash maps and sets of the standard library and of `hashbrown` by their keys' encodings. It knows them by their type's
name, so an `IndexMap` keeps its order. That encodes each key twice, which was not measured. A map under `#[serde(flatten)]` never reaches the encoder
as a map, and is not sorted; the documents say so.

**Test.** `equal_hash_maps_and_sets_encode_equally_and_other_orders_are_kept` in `sdk/rust/kiln/src/payload/tests.rs` failed with the fix switched off. The
script holds, with its trigger and without.

**Since.** A flattened map [is sorted too](tagged-hashmap-defeats-reuse.md).
