# A leader that hung, was often paused or had a slow disk was not replaced

**Found** by a review of the design, and by the simulation.

**How it showed.** With the leader's main thread stopped, a job still waited after 40 s. A starved leader of 6,000 nodes would have stayed for 18 s.

**Cause.** Raft's own thread went on sending heartbeats, and the checks ran on the thread that had stopped. They took the median of wake delays, and nothing of the disk.

**Fix.** [One trial, run from Raft's thread](../leaders-by-trial.md#the-trial).

**Tests.** `a_leader_whose_loop_has_stopped_is_replaced_before_leases_end` and `a_starved_leader_of_two_thousand_nodes_hands_over_as_soon_as_one_of_three` in `crates/shard/tests/shard/leadership.rs`,
`a_leader_with_a_slow_disk_hands_over_and_is_not_given_the_shard_back` in `testing/sim/src/leaders.rs`, and `a_leader_that_is_paused_briefly_and_often_is_replaced` in `testing/sim/src/half_working.rs`.
The last was expected to fail, and now runs jobs, since a leader without any is not tried.
