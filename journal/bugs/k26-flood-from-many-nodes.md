# One user delays everyone by flooding a shard's log from many nodes

**Found** by [an audit's seed 20223](../fair-shares.md#a-flood-from-many-nodes).

**How it showed.** A small job took 5.12 s, where 5 are allowed.

**Cause.** A user has a window on each node, and others' commands wait behind all of those together.

**Still open.** A bound needs the leader to give each user credit, which was not built. `a_flood_of_the_log_holds_up_no_small_job_*` in `crates/shard/tests/shard/overload.rs`
shows it, and is expected to fail. On a simulated disk of 10 MB a second, a small job takes 0.9 s beside a flood from 2 nodes, and 8.4 s beside one from 40.
