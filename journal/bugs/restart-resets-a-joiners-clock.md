# A restart reset the clock of a task that only joined

**Found** by independent testing of timers.

**How it showed.** A task read its clock, awaited a task of 15 s that it had been given, and was restarted after 10 s. It measured 5 s.

**Cause.** A node sent no markers until its guest's first command, and awaiting a given task is none.

**Fix.** Any task with `join` sends its readings within 100 ms, and before it waits. It sends its clock's start too, even if it has not read the clock.

**Test.** `the_clock_of_a_task_that_only_joins_survives_its_restart` and `the_clock_of_a_task_that_only_waits_is_sent_before_it_waits`.

**Cost.** A task with `clock`, and `spawn` or `join`, that lasts 100 ms or waits logs one more event. It then has a history, so it gets no speculative attempt.
