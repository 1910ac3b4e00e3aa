# `revoke` took a firewall that rejects connections for a dead node, and succeeded too soon

**Found** independently, in review of [the fix](k24-revoked-credentials-served.md) that caused it.

**How it showed.** By reading: a shard that such a firewall cuts off would serve the revoked person after the command had succeeded.

**Cause.** A refused connection was taken to show that no node runs there. Nothing that the command can see tells the two apart.

**Fix.** That part is undone, since a false confirmation is worse than a wait. Every shard must record the revocation, or every node must answer that it keeps it.

It costs availability: while a shard has no quorum and any node is dead, a person's `revoke` fails, as a node's does. The nodes in reach enforce it all the same, and it must be run again.

**Test.** `a_revoke_is_not_confirmed_for_a_shard_that_refuses_connections_or_seems_dead` in `crates/cli/tests/cluster/strangers/doubts.rs`. Seen to fail without the fix. Before, it required that same `revoke` to succeed.
`a_revocation_is_not_confirmed_while_a_shard_lacks_it…` now starts the shard before its second `revoke`.
