# A node that was drained before it had joined one shard went on to get that shard's tasks

**Found** independently, at d3f51a3.

**How it showed.** A new node could not reach one shard's leader, and was drained. Once the link was mended it ran that shard's tasks, while `kiln status` showed it as draining.

**Cause.** A shard acknowledged the drain of a node that was not on its roster, and recorded nothing.

**Fix.** The roster keeps the drain state of nodes that are not members, and a node takes it up when it joins. Removing a node clears that, but keeps its version, so a late copy of
the drain does not catch the next node of that name. The ledger's format changes, and keeps a few bytes for each name that was ever drained.

**Test.** `a_node_that_is_drained_before_it_joins_is_draining_unless_it_was_removed` in `crates/shard/tests/shard/operating.rs`. It fails without the fix. The script now says HELD.
