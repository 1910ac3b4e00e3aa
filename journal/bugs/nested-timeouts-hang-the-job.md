# A parent that was evicted again and again never saw its timer fire

**Found** by independent testing of tasks.

**How it showed.** With more timed parents than `max_waiting_guests`, tests with a timeout of 1 s started over 400 times, and a job of 5 s never ended.

**Cause.** The deepest timed parent is evicted first, and its timer started again with it.

**Fix.** Once a task has been put out three times in a row, its clock [catches up](../equal-calls.md#the-clock) before it waits.

**Test.** `a_parents_clock_and_timers_count_the_time_before_it_started_again`.

**With thousands of such parents,** the scheduler was also slow to give them slots, since each pause between a job's overdue tasks was longer than the last.
Now each restarted parent that ends lets two more through, and an overdue one does not wait its timer out again. The script with `--defaults` shows that, and CI has no test of it.
None of its tests had ended after 90 s. Now the job ends within that time.

**Cost.** None. Such parents still start again many times while they wait: 8,461 attempts at 182 tasks in the script.
