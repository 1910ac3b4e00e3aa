# The collector's memory has no bound

**Found** by [measuring](../retention.md#what-it-costs).

**How it showed.** Shard 0's leader takes about 1.8 GB for each million packs.

**Cause.** The collector and the compactor each keep a summary of every shard's packs.

**Fix.** Their tables share a fixed amount of memory, and [swap the rest to the node's disk](../collector.md#the-collectors-memory). A million packs take 297 MB.

**Test.** `the_collectors_memory_does_not_grow_with_the_number_of_packs` in `crates/store/examples/collector_memory.rs`, which was expected to fail. It has the same sizes and margin,
and sets `store.collector_bytes` to 4 MiB, since 100,000 packs do not fill the default.
