# While every shard changed members, `drain` let one node too many go

**Found** independently, by reading.

**How it showed.** A shard of three was taken to need two nodes, so a drain that could never end would have been begun, and not refused.

**Cause.** One was taken off the voters during any change, although there is one too many only in a joint membership.

**Fix.** It counts the old voters and the new, and takes the fewer.

**Test.** `a_shard_of_three_needs_three_nodes_at_each_step_of_replacing_a_replica` in `crates/cli/src/operate/replicas.rs`. Seen to fail without the fix.
