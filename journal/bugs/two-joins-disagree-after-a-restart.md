# Two joins of one task disagreed after its parent restarted

**Found** by independent testing of de893528.

**How it showed.** In a job of over 32,768 tasks, a parent cancelled a child that had succeeded but was still being swept. After a restart, the parent joined it as cancelled, while a sibling had its value.

**Cause.** `cancel_child` asked whether the child had ended, and not whether its outcome was decided. So it listed a cancel that had changed nothing, and the child was renewed.

**Fix.** `Task::is_cancellable` asks the right question, for that and for the two places that list a recomputation's cancels.

**Test.** `a_child_that_had_succeeded_but_for_its_sweep_is_not_renewed`. The simulation's jobs are too small for a sweep.

**Cost.** None.
