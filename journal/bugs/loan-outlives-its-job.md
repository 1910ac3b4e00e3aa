# A writer named a tree of a file that had been pruned

**Found** by reading, and listed as a lead. A test then showed it in 3 runs of 3.

**Cause.** An attempt does not hold what its job gave it. It asks whether the job is live, and dates its reference by the latest epoch. That assumed
that some scan would see the job. But a job could commit just after a record was condemned, on a hold from before, and be gone by the scan that prunes. Its
attempt's epoch was the one opened after the condemnation, which is still open during that scan. So the name was accepted, and led to a pruned file.

**Options.** Holding every borrowed record needs a walk of all that the result links to, on each result's path. Not condemning a pack that was held lately lets
any busy pack escape for ever. Keeping a condemnation for two rounds loses the rescues that come between a scan and the next condemnation.

**Fix.** When something is condemned, the compactor waits out the holds, reads the jobs, and waits out the holds again before its scan. A job that needed no rescue
has committed by the first reading. If it is not in that reading it has ended, so its loans are of an epoch that the second wait closes. Pruning comes a period later than it did.

**Test.** `a_job_that_lives_between_two_rounds_lends_nothing_that_is_then_pruned` in `crates/store/tests/store/holds.rs`.
