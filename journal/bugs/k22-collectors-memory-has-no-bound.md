# The collector's memory has no bound

**Found** by [measuring](../retention.md#what-it-costs).

**How it showed.** Shard 0's leader takes about 1.8 GB for each million packs.

**Cause.** The collector and the compactor each keep a summary of every shard's packs.

**Still open.** A bound needs marking on disk, or by shard, which was not tried. `the_collectors_memory_does_not_grow_with_the_number_of_packs` in
`crates/store/examples/collector_memory.rs` shows it, and is expected to fail.
