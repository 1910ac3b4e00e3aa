# With relays, a leader that was cut off from its workers hung its shard's jobs

**Found** by independent testing of stalls.

**How it showed.** The leader still reached its followers and clients. Sixteen trivial jobs had not ended after 120 s.

**Cause.** Only followers judged a leader, and nodes that use relays take no tunnel.

**Fix.** Once most slots are lost, a few of those nodes are asked to dial each replica, as part of [the trial](../leaders-by-trial.md#the-trial). The script's jobs now end in 12 s.

**Test.** `a_leader_that_is_cut_off_from_the_workers_behind_relays_hands_over_for_good` in `testing/sim/src/leaders.rs`.
