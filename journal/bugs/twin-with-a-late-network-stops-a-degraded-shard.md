# A copy of a node that starts before its network still stops a shard that has another replica away

**Found** independently. [A fix](old-twin-stops-a-degraded-shard.md) left it.

**How it showed.** The copy made way, but joined the roster all the same, and shut the serving node out. Restarted, that one had to hear from the replica that was away.

**Cause.** A node waits to join only until its replicas' first round of probes has ended, even if nobody answered. A copy that holds an earlier replica is not taken for a twin at all.

**Closed** by [a new design](../membership.md). The copy does not start, and needs no network to know that. Its script is in `testing/known-bugs/fixed/` at a632d0b4.
