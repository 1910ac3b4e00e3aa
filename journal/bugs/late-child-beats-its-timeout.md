# A timer counted from its commit, so a late child beat it

**Found** by independent testing of timers.

**How it showed.** A parent called `timer(2 s)` while its shard was stalled, and a child that ended 4 s later won.

**Cause.** The ledger was sent a duration, and counted it from the entry that logged it.

**Fix.** [A timer is a time on the shard's clock](../timers-are-times.md), which the node works out at the call. Each end is stamped with that clock, and the node merges the two.

**Test.** `a_timer_that_is_set_while_nothing_can_commit_counts_from_its_call`, and `parents_that_compute_poll_and_restart_at_random_hear_of_ends_in_their_real_order`.
