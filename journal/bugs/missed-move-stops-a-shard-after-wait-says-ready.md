# A replica that missed another's move keeps its old claim, and the shard can stop when its leader does

**Found** independently, at caaf656.

**How it showed.** In a shard of four, d moved to a new address while b was cut off, and c was later drained. `wait` said ready, but without its leader the shard had no quorum. Nothing was lost.

**Cause.** Only a replica that starts makes a claim. When b and d first talk, d finds its old address in b's answer, and starts again. It must then hear from the leader, which is down.

**Closed** by [a new design](../membership.md). A move is a replacement, which the log carries. See `a_replica_that_missed_a_move_*`. Its script is in `testing/known-bugs/fixed/` at a632d0b4.
