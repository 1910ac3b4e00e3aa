# An orphan hung its job if any other task of that job kept ending

**Found** by independent testing of [the last fix for orphans](orphan-keeps-its-slot.md).

**How it showed.** An endless orphan had the slot that a test needed. The job also ran a tiny task every 3 s, and never ended.

**Cause.** Orphans gave way only once no task of their job had ended for 10 s.

**Fix.** They also do once one wanted task has been first in its queue for that long.

**Test.** `an_orphan_gives_its_slot_up_though_other_tasks_of_its_job_keep_ending`.

**Cost.** Orphans lose their work more often, even if that task waits for other nodes than theirs.
