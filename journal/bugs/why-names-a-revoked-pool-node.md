# `kiln why` said to bring back a node that was revoked

**Found** as a lead by independent testing of pools.

**How it showed.** A task waited for an empty pool after another had been removed, and the advice was to bring back the removed pool's node.

**Cause.** `pending_reason` named every suitable member of the roster, which keeps a transient node for a while.

**Fix.** It named only those that `Roster::may_serve` allows, which is also the rule for whether a task may wait for a node. The roster
does not know of `kiln cluster revoke`, so a node that was revoked in a pool that still exists was named until it was removed or forgotten.

**Test.** `nobody_is_told_to_bring_back_a_node_of_a_removed_pool`.

**Second fix.** The leader asks its list of revocations instead, and names only a node that none can have shut out. That leaves out every pool's node, whose operator is not on record, and every name that was ever revoked,
since only shard 0 knows whether it was given again. The advice is then to start a node, which is always true. The test is `nobody_is_told_to_bring_back_a_node_that_has_been_revoked`.
