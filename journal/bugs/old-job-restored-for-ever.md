# In a job over five days old, a second loss of one result would restart its reader without end

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** Times within a job stop at five days, so a recomputation always seemed to have only just ended, and reports of the loss were
taken to be stale.

**Fix.** The job also notes by the log's stamps when its latest recomputation ended.

**Test.** `time_passes_after_a_recomputation_however_old_its_job_is` in `crates/ledger/src/tests/recompute.rs`. It was seen to fail with the
fix switched off.
