# A parent that began on a node of format 10 draws other random bytes when it restarts

**Found** by independent testing of upgrades. It is still open.

**How it shows.** In a job that was submitted to an upgraded leader, children that were given those bytes run again with the new ones.

**Cause.** The job has a secret, which the old node ignores and an upgraded one uses.

**What was weighed.** To withhold secrets while any old node is up would bring back [keys that anyone can compute](anyone-can-compute-a-tasks-random-key.md), on upgraded nodes too.
To keep such jobs off old nodes would stall most of a farm during its upgrade. The ledger could note which tasks began on such a node. None of these has been built.

**Closed** in format 13, in which [old and new nodes never work together](../frozen-rules.md).
