# `kiln why` said to bring back a node that was revoked

**Found** as a lead by independent testing of pools.

**How it showed.** A task waited for an empty pool after another had been removed, and the advice was to bring back the removed pool's node.

**Cause.** `pending_reason` named every suitable member of the roster, which keeps a transient node for a while.

**Fix.** It names only those that `Roster::may_serve` allows, which is also the rule for whether a task may wait for a node. The roster
does not know of `kiln cluster revoke`, so a node that was revoked in a pool that still exists is named until it is removed or forgotten.

**Test.** `nobody_is_told_to_bring_back_a_node_of_a_removed_pool`.
