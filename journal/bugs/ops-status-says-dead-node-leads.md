# `status` said that a dead node led a shard, once its successor at that address did

**Found** independently, at bdb6977.

**How it showed.** The dead node was shown as down and as the leader.

**Cause.** The leader looked itself up in the roster by its address.

**Fix.** It goes by its node's id, also when it decides whether to pass the lead on.

**Test.** `a_dead_node_does_not_lead_because_its_successor_at_that_address_does` in `crates/cli/tests/cluster/addresses.rs`. It failed
without the fix. The script and its control now hold.
