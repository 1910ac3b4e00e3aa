# A restarted parent measured too short a time around its child

**Found** by independent review of [transcripts](../transcripts.md).

**How it showed.** A parent timed a child of 6 s. Its node restarted meanwhile, and it reported about 1 s.

**Cause.** Its monotonic clock went on from its last spawn, so it heard of an end that lay in that clock's future.

**Fix.** The ledger notes when the clock read zero, by the log's stamps. The clock [catches up](../equal-calls.md#the-clock) when the new attempt first learns of the present.

**Test.** `a_parents_clock_and_timers_count_the_time_before_it_started_again`, and the simulation's `restarts` scenario.

**Cost.** The time that a parent was down counts towards its timeouts after its first wait, as a pause of its node does. A parent with the `clock` capability sends one more event.
If the leader has changed, the time is off by the difference between the two leaders' clocks.
