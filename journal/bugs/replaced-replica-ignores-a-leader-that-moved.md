# A replica that was replaced while it was away never erased itself, if the leader had moved meanwhile

**Found** by the simulation, seed 7801541. [A fix](copied-node-votes-twice-and-loses-jobs.md) made it likelier.

**How it showed.** The shard was whole, but the old replica went on saying that it heard from no leader.

**Cause.** Only members hear a claim. So it took the leader, at its new address, for a twin, and ignored its answer.

**Fix.** An answer that says that the asker is removed always counts, since a quorum has confirmed the one who gives it.

**Test.** `a_replaced_replica_learns_that_from_a_leader_whose_move_it_missed` in `crates/consensus/tests/group/replacing.rs`. It was seen to fail without the fix. It was not tried on real processes.
