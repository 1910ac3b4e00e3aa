# A shard that was paused took a revoked node back, on that node's own word

**Found** independently, in review of [the fix](k24-revoked-credentials-served.md) that caused it.

**How it showed.** `revoke --node` succeeded while shard 1 was paused. That woke with shard 0 away, and gave the node a user's jobs.

**Cause.** `revoke` counted on paused nodes to doubt their lists. But a node in doubt keeps out only people, and the revoked node was sure of its own list.

**Fix.** A node's revocation waits for every shard's log again, as it did before. So it fails while any shard has no quorum.

**Test.** `a_nodes_revocation_is_not_confirmed_while_any_shard_lacks_it` in `crates/cli/tests/cluster/strangers/doubts.rs`. It was seen to fail with the fix switched off. The script holds, and so does its control.
