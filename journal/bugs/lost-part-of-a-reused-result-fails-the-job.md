# A job fails if a part of a reused result is lost

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** A cached parent gathered its child's blob into a tree, which a second job reused. Both copies of the blob were lost, and that job failed.

**Cause.** Of a reused result the ledger knows only the writer of the root's pack. For any other it could neither recompute nor start afresh.

**Fix.** In a job that has reused anything, lost data of an unknown writer makes the root start afresh. Reuse then finds the result incomplete, and its task runs.
To log every writer below each reused result would find a nearer ancestor, but costs every hit for the sake of a rare loss.

**Test.** `a_lost_part_of_a_reused_result_makes_the_root_start_afresh_once`.

**Cost.** The job's uncached tasks all run again. They also do once for each lost upload, before such a job fails.
