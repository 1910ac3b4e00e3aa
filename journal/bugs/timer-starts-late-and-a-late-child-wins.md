# A timer, a cancel and a wait all queued behind an earlier spawn's arguments

**Found** by independent testing of timers.

**How it showed.** While a child's new blob waited for its second copy, an earlier child of 5 s beat a timer of 1 s, and the parent heard so after 12 s.

**Cause.** A parent's commands reached the log in order, a spawn only once its arguments were stored, and a wait first waited for all spawns.

**Fix.** Timers are no longer commands, and a slow spawn [is reserved](../timers-are-times.md#reserved-children), so that what follows it goes on.

**Test.** `neither_a_timer_nor_a_cancel_waits_for_an_earlier_spawns_arguments`, `a_parent_times_out_cancels_spawns_and_returns_while_an_earlier_childs_arguments_are_stuck`, and `ledger/tests/reservations.rs`.
