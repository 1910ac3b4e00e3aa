# A replica on a link of under 3 Mbit/s never catches up, and while it is a newcomer no dead replica is replaced

**Found** independently, at caaf656.

**How it showed.** Two minutes after a voter died, the shard was still waiting for a fourth replica on a link of 1 Mbit/s.

**Cause.** An append of 1 MiB must be answered in 3 s, or it is sent again from its start. And the leader waits for a learner for as long as that answers heartbeats.

**Closed** by [a new design](../membership.md). An append has 10 s more for each megabyte, so only large ones wait longer. A newcomer has 45 s to catch up and may be silent for 5 s, and twice as long each time either ran out, and a repair interrupts any other change. See `a_newcomer_that_is_too_slow_*`. Its script is in `testing/known-bugs/fixed/` at a632d0b4.
