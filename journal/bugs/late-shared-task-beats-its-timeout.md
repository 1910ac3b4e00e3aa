# Races over clones of one task went to the later end

**Found** by independent testing of timers.

**How it showed.** In a busy parent, a task of 4 s beat a limit of 1 s, and one of 1 s timed out under a limit of 6 s. 16 of 250 random races with clones were wrong.

**Cause.** The SDK kept its state for each end, and not for each future. It took a second clone's poll for a loop that never waits, and an end that one clone had seen gave way to nothing.

**Fix.** [Each future queues by itself, for each race](../races-in-a-guest.md).

**Test.** `random_races_over_clones_shared_futures_joins_and_streams_go_to_the_earlier_end`.
