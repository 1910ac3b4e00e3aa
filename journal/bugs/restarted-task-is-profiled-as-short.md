# A long task that had been restarted was started last in the next job

**Found** in the histories of two busy releases on 6,000 nodes, one after the other. In the second, tasks of 22 to 31 s were first assigned after 30 s, behind all others.

**Cause.** In the first release those tasks had been released after 17 to 22 s. A released attempt reports no times, and the attempt that followed replayed its sleeps, so it reported almost no computing.
The profile took that for the task's length.

**Fix.** A task that has lost an attempt keeps at least the length in its hint. A leaf with no hint is given the lost attempts' whole lives too (`hints/timing.rs`). That may be too long, which only starts it early once.

**Test.** `a_long_task_that_was_restarted_near_its_end_is_not_taken_for_a_short_one`.
