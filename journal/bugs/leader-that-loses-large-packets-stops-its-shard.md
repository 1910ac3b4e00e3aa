# A leader whose link loses only full-sized packets, as with a wrong MTU, is never replaced

**Found** independently, at caaf656.

**How it showed.** No submit succeeded for 90 s, and `status` blamed the other nodes. A job ran 0.5 s after the leader was killed.

**Cause.** Heartbeats are small, so they pass while appends time out. Nothing notices that the log has entries and commits have stopped.

**Fix.** The other replicas send it [canaries](../half-working.md), and it makes way if they fail.

**Test.** The scenario `a_leader_that_loses_large_packets_is_replaced`, which failed without the fix, and the simulation's `half-working`.
