# A node that missed a probe and came straight back had 10 s to stop, not 2

**Found** by reading, at bdb6977.

**How it showed.** In a test, a node was cut off until a cancel was acknowledged, and then came back to a leader whose commits were slow. Its guest ran on for 5.7 s.

**Cause.** Stops travelled only in a session, and a new session opens only when the node's join has committed.

**Fix.** Each probe of a node that is late to confirm goes with a `StopFenced` call, which lists its fenced attempts. The worker obeys it without a session, if it comes from the latest leader
that it knows. It costs one more call for each probe, and is a new message on the wire. The checker `bounded_cancel` no longer gives 10 s to a node whose fault ended just before the acknowledgement.

**Test.** `a_node_that_comes_back_just_after_the_acknowledgement_stops_without_a_session` in `crates/shard/tests/shard/cancels.rs`. It failed without the fix.

**After an election.** A new leader does not know what its predecessor fenced. So its `StopFenced` lists the node's live attempts, and the node stops any other that an earlier
leader sent. `a_node_that_was_away_through_an_election_stops_only_what_was_cancelled_without_a_session`, in the same file, took 7.8 s without that.
