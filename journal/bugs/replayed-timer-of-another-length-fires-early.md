# A replayed timer of another length fired early

**Found** by the simulation (`faults`, seed 183), before [the new timers](../timers-are-times.md) were released. They caused it.

**How it showed.** A restarted parent heard of a timer 31 ms after it had started, and 147 ms before any attempt's timer was due.

**Cause.** A timer used to be a command, so a replay that asked for another duration had diverged. Its marker kept only the start.
A parent that did not repeat itself could ask for a shorter timer, which then counted from the earlier attempt's call.

**Fix.** The marker has the duration too, and a replay that asks for another begins a new try.

**Test.** `a_replay_that_asks_for_a_timer_of_another_length_has_diverged`.
