# A shard's jobs wait for a node that is cut from that shard's leader

**Found** independently, beside [a cut link that refused results](store-receipts-refused-for-ever.md).

**How it showed.** A job that only that node could run waited for as long as the link was down. `kiln status` says so.

**Cause.** Calls go by way of another node if they must, but a session, which carries leases and work, needs a link of its own.

**Fix.** The session goes through [a tunnel](../tunnels.md).

**Test.** `a_node_that_is_cut_only_from_a_shards_leader_runs_that_shards_jobs` in `crates/shard/tests/shard/links.rs`. Its node knew no address but the leader's, so it is now told of the followers, as a real one is.
