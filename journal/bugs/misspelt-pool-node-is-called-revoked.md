# A misspelt name of a pool's node was called revoked

**Found** by independent testing of the operator's commands, on real processes.

**How it showed.** `revoke --node`, `drain` and `remove` succeeded for a name that lacked its last digit. `remove spot+` revoked the whole pool.

**Cause.** A forgotten node must be revocable, so any name with a pool's prefix was taken for one. The prefix alone is the pool's own name.

**Fix.** Twelve hexadecimal digits must follow it.

**Test.** `a_pools_nodes_can_be_drained_and_removed_when_forgotten_or_while_a_steady_node_is_down` now tries both names.

**That left two faults.** A name with one wrong digit still passed for a forgotten node's. And `remove spot+` still revoked the whole pool, as reading and then real processes showed: only `revoke` checked the name.
The test had a steady node down, so its `remove` failed for another reason, after the harm was done.

**Second fix.** Every command that takes a node away checks the name's form first. It then succeeds for a pool's name only if the roster has that node, or the audit log has its join.
Otherwise `drain` refuses. `revoke` and `remove` bar the name, since a real node's record may have been dropped, and then fail. The list of the revoked is no evidence, or a second try would succeed.
Shard 0's list of a token's nodes would not do either, since a new token empties it.

**Cost.** For a forgotten node that joined over 20,000 joins ago, the commands fail although it is revoked.

**Tests.** `a_name_that_a_pool_never_gave_is_not_called_revoked` and `removing_a_pools_prefix_as_a_node_leaves_the_pool_alone`.
