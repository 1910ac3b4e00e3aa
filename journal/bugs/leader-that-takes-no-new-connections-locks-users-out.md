# A leader whose port takes no new connections goes on leading, and users' commands fail

**Found** independently, at caaf656.

**How it showed.** Every put failed for 80 s with `store_unavailable`, and one succeeded 4 s after the leader was killed.

**Cause.** Raft uses connections that are open already, or that the leader dials. Each command must dial, and only nodes' calls are passed on by others.

**Fix.** The other replicas send it [canaries](../half-working.md) on new connections, and it makes way if they fail.

**Test.** The scenario `a_leader_that_takes_no_new_connections_is_replaced`, which failed without the fix, and the simulation's `half-working`.
