# A cancel that had come too late took effect after a restart

**Found** by independent testing of de893528.

**How it showed.** A user cancelled `stamp`, which had succeeded already and was still joined as such. A restart renewed its parent, the new `stamp` was cancelled as it was spawned, and the job failed.

**Cause.** A client's cancel was kept even if it had changed nothing. [That was chosen](../renewals.md), since the user had asked that the task not run. But with no restart it has run, and its result counts.

**Fix.** A cancel does nothing if its task has succeeded or failed, and is not under way under another id. Besides, a lost node [no longer renews anything](../transcripts.md).

**Test.** `a_clients_cancel_that_came_too_late_does_not_take_effect_at_a_restart`, which also shows the bug under format 10's rules.
The simulation's check of promise 4 had demanded the old behaviour. It now lets a task start that takes a finished one's place after such a cancel.

**Cost.** A retry or a fresh start may run such a task again, as it may any finished one.
