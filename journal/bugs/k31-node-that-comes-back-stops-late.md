# A node that missed a probe and came straight back had 10 s to stop, not 2

**Found** by reading, at bdb6977.

**How it showed.** In a test, a node was cut off until a cancel was acknowledged, and then came back to a leader whose commits were slow. Its guest ran on for 5.7 s.

**Cause.** Stops travelled only in a session, and a new session opens only when the node's join has committed.

**Fix.** Each probe of a node that is late to confirm goes with a `StopFenced` call, which lists its fenced attempts. The worker obeys it without a session, if it comes from the latest leader
that it knows. It costs one more call for each probe, and is a new message on the wire. The checker `bounded_cancel` no longer gives 10 s to a node whose fault ended just before the acknowledgement.

**Test.** `a_node_that_comes_back_just_after_the_acknowledgement_stops_without_a_session` in `crates/shard/tests/shard/cancels.rs`. It failed without the fix.

**Still open.** A new leader does not know what its predecessor fenced. A node that was out of reach through an election stops those attempts only once it has a session, or when its lease ends.
