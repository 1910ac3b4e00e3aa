# A leader that is paused briefly and often stays, and is called healthy

**Found** by independent testing.

**How it showed.** Jobs were slower, and none failed.

**Cause.** Each pause is shorter than an election's timeout, and the leader does not find itself starved.

**Open.** No fix has been tried. A keener rule must not bring back [chains of hand-overs under overload](../half-working.md#what-repeating-it-found). `a_leader_that_is_paused_briefly_and_often` is expected to fail.
