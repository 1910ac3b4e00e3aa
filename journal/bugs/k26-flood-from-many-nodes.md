# One user delays everyone by flooding a shard's log from many nodes

**Found** by [an audit's seed 20223](../fair-shares.md#a-flood-from-many-nodes).

**How it showed.** A small job took 5.12 s, where 5 are allowed.

**Cause.** A user has a window on each node, and others' commands wait behind all of those together.

**Fix.** The leader [shrinks the windows](../backpressure.md) while it has a backlog.

**Test.** `a_flood_of_the_log_holds_up_no_small_job_*` in `crates/shard/tests/shard/overload.rs`, which failed without the fix.

**Still open.** [The first burst](../backpressure.md#still-open).
