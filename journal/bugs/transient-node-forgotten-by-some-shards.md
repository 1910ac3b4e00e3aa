# Shards disagreed on whether a transient node could be waited for

**Found** by independent testing of pools, on real processes.

**How it showed.** The only `gpu` node was transient, and down for 25 s while a job was live. Of 16 equal new jobs, 13 to 16 failed with `no_eligible_node`.

**Cause.** Each shard forgot the last node of a kind as soon as it had no live job of its own.

**Fix.** Its leader first asks every shard for its jobs, and keeps the node unless all answer that none is live. Never forgetting it was simpler, but its labels would never be refused again.

**Test.** `the_last_transient_node_of_a_kind_is_remembered_while_any_shard_has_a_live_job`.

**Cost.** While such a node is down, each idle shard lists a page of other shards' jobs every 10 s. Shards ask at different moments, so after a short pause between jobs only some may have forgotten it.
