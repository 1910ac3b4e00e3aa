# A leader that could make no new connections wrote off every other machine, and uploads got all their copies on its own

**Found** independently, in the fix for [nodes that cannot be dialled](operator-wait-counts-unreachable-copies.md).

**How it showed.** With new outgoing connections dropped on the machine of shard 0's leader, pins succeeded with copies on that machine alone,
and were lost with it.

**Cause.** The leader's own failure to dial was enough, and its only test of itself never left its machine. With the others taken for down,
one machine was all that an upload needed.

**Fix.** A failure counts only if the leader can dial a node on another machine, and none of up to three such nodes reaches the suspect either.
Whatever they say, three nodes on three machines go on counting, or as many as there are.

**Test.** `a_node_is_blamed_only_if_a_witness_cannot_reach_it_either` and `three_machines_always_go_on_counting` in
`crates/node/src/health/callbacks.rs`. They failed with the two checks switched off. The script and its control now hold.
