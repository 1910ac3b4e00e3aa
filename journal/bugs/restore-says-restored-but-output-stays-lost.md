# A restore counted a job as restored whose output stayed lost, or was collected again

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** A job's packs were lost and its pin had ended. The restore pinned it, and exited with 0, but its output was still lost. For a job that was still pinned, the output came back under a pin of its own, and went again when that pin ended. A job whose record was lost could not be repaired at all.

**Cause.** The ledger never replaced a record that it had, and the old record led to the lost packs.

**Fix.** A job that is not whole [gets a new record](../restore.md), and all that is counted is read back.

**Test.** `a_restore_mends_the_jobs_of_a_working_cluster_whether_or_not_they_are_still_pinned` in `crates/cli/tests/cluster/team/restores.rs`.
