# A restart fired a timer that was set after it

**Found** by independent testing of the fix for [a measured time that was too short](restart-shortens-a-measured-time.md), which caused it.

**How it showed.** A parent's node was killed while it worked. The next attempt raced a step of 2 s against a new timer of 8 s, which fired at once.

**Cause.** The monotonic clock stayed behind until the first wait, and then jumped. A deadline that was set in between lay in the past.

**Fix.** [Each reading is either repeated or true](../true-clock.md), so nothing catches up any more.

**Test.** `a_timer_that_is_set_after_a_restart_counts_none_of_the_time_before`, with the timer set both before and after the spawn.

**Cost.** See the design.
