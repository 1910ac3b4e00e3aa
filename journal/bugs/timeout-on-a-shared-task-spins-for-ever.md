# A timeout on clones of one task spun for ever

**Found** by independent testing of timers.

**How it showed.** `select(timer, try_join_all(branches))` used a whole core until its time limit, when the branches awaited clones of one child.

**Cause.** The clones' second poll let the timer through after it had been polled. The end of the turn then replaced that by the child, which the timer blocked.

**Fix.** [The executor releases one future at a time](../races-in-a-guest.md), and only when the task has nothing else to do.

**Test.** `random_races_over_clones_shared_futures_joins_and_streams_go_to_the_earlier_end`.
