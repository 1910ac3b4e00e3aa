# A follower that loses large packets keeps its replica

**Found** by independent testing of a farm's operations.

**How it showed.** It took no entry for 75 s beside two spare nodes, and the next death stopped the shard.

**Cause.** The leader judged a voter only by heartbeats, which are small.

**Fix.** A voter that lacks a commit and stores nothing is unsound after 10 s, and is replaced after 45 s. Test: `a_voter_that_answers_heartbeats_but_takes_no_snapshot_is_replaced`. The simulation's test of such a follower passes without the fix too. Its script is in `testing/known-bugs/fixed/` at a632d0b4.

**Cost.** A voter whose snapshot takes over 45 s to arrive is replaced too, if there is a host.
