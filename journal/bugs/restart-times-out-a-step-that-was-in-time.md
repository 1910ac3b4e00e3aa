# A restart timed out a step that had ended in time

**Found** by independent testing of restarts.

**How it showed.** Work won its race against a timer. The parent's node restarted after the deadline, and in the next attempt the timer won.

**Cause.** A transcript was sent only with a spawn or a cancel, so nothing recorded who had won. For the same reason, a timer that no spawn followed never fired if its parent kept being evicted.

**Fix.** Readings of the monotonic clock are [sent without waiting for a spawn](../true-clock.md).

**Test.** `a_race_that_a_child_has_won_stays_won_though_no_spawn_followed`, and `a_timer_that_no_spawn_follows_fires_though_its_parent_keeps_being_put_out`.

**Cost.** See the design.
