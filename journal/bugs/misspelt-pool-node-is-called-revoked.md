# A misspelt name of a pool's node was called revoked

**Found** by independent testing of the operator's commands, on real processes.

**How it showed.** `revoke --node`, `drain` and `remove` succeeded for a name that lacked its last digit. `remove spot+` revoked the whole pool.

**Cause.** A forgotten node must be revocable, so any name with a pool's prefix was taken for one. The prefix alone is the pool's own name.

**Fix.** Twelve hexadecimal digits must follow it.

**Test.** `a_pools_nodes_can_be_drained_and_removed_when_forgotten_or_while_a_steady_node_is_down` now tries both names.

**Still open.** A name with one wrong digit passes for a forgotten node's. No fix was tried: shard 0 lists the nodes of only a pool's latest token. `a_name_that_a_pool_never_gave_is_not_called_revoked` is expected to fail.
