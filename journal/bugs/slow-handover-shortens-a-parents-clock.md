# A restarted parent's clock loses the time that its attempt takes to reach a node

**Found** by independent testing of restarts. It is open.

**How it showed.** A parent's new node was paused for 2 s as the attempt was sent to it. The parent measured a step of 12 s as 10 s.

**Cause.** The leader sends what the clock says, and the node counts from when that arrives.

**Weighed, and not built.** A node could add the time since it last heard from its leader, but timers would then fire early. It could hand back an attempt that may have been delayed, but on a slow link it would hand back all.
A real fix has the leader give the clock in its answer to a renewal, which changes what is sent.

**Test.** `a_parents_clock_counts_the_time_that_its_next_attempt_took_to_reach_a_node`, which is expected to fail.
