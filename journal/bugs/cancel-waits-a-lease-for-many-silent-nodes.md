# A cancel took 8 s once 129 nodes were silent

**How it showed.** With 0, 128 and 129 of 1,000 busy nodes frozen, a cancel was acknowledged in 0.08, 2.35 and 8.03 s.

**Cause.** A cancel stops waiting for a node once that has failed a probe. A probe was the leader's announcement, so probing thousands would have brought them all
to a new leader at once. Above 128 late nodes none was probed, and cancels waited for their leases.

| Option | Trouble |
|---|---|
| Probe them all, without announcing | After an election every node is late, and so are thousands in a mass cancel. Each answer is a handshake, at the leader's busiest moment. |
| A fixed number on each tick | Slow enough for those that answer is too slow for 3,000 that have gone. |
| Let peers probe | A peer with a bad link could call a node unreachable that the leader can reach. One that is cut only from the leader would still cost 8 s. |
| Take a silent session for a failed probe | One connection can stick while the node is in reach, and a new leader has no sessions. |
| **Double the probes on each tick while the crowd is still, and send none while it stirs** | Chosen. The others were only reasoned about. |

Only answers are costly, and nodes that are alive show themselves by confirming or answering. So a crowd of live nodes is hardly probed, and 16,000 dead ones all are within 0.35 s.
A first probe is shortened by the time that it waited, by at most 0.5 s, so the verdict comes when it would have for one node. Those probes do not announce the leader.
A node that has failed one is then treated like any other, and is sent its stops, since no cancel waits for it any more.

So many probes could use up the leader's file descriptors. A probe that fails for that reason used to count against the node, and no longer does.

**Test.** `a_cancel_takes_no_longer_for_many_silent_nodes_than_for_one`, with 1, 129 and 700. It took 8 s before. The lack of descriptors has no test.
