# A lost result is said never to have existed

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** Two children's results were lost. `kiln get` gave `object_lost` for the one that a task had missed, and `unknown_object` for the other.

**Cause.** Only a fresh start marked a result as lost.

**Fix.** An object of a job is also lost if it needs a pack that the catalog still lists, and that no holder has. That alone did not cure the case that was found, whose holders were wiped before they had reported.
So whatever is missing of a job that has made a fresh start is called lost too. In any other job, what was collected stays unknown.

**Test.** `what_is_lost_is_told_from_what_was_collected`. The second rule was checked only on real processes.
