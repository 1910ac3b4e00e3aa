# A parent that was evicted again and again never saw its timer fire

**Found** by independent testing of tasks.

**How it showed.** With more timed parents than `max_waiting_guests`, tests with a timeout of 1 s started over 400 times, and a job of 5 s never ended.

**Cause.** The deepest timed parent is evicted first, and its timer started again with it.

**Fix.** Once a task has been put out three times in a row, its clock [catches up](../equal-calls.md#the-clock) before it waits.

**Test.** `a_parents_clock_and_timers_count_the_time_before_it_started_again`.

**Left.** With thousands of such parents, the scheduler is also slow to give them slots. That has not been changed.

**Cost.** None. Such parents still start again many times while they wait: 8,461 attempts at 182 tasks in the script.
