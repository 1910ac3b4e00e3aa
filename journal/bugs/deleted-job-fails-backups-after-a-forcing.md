# After a forced recovery, one deleted job failed every later backup

**Found** by independent testing of backups. The forcing had lost nothing, and the restore that the error asks for did not help, since it refuses a deleted job.

**Cause.** The guard that keeps a backup from dropping lost pins counted jobs that their shard remembers deleting.

**Fix.** Those no longer count. A job that has expired still does, since it may have expired because its pin was lost.

**Test.** `a_backup_after_a_forced_recovery_lets_go_of_a_job_that_was_deleted`.

**An `unpin` did the same,** since no shard remembers one. A flag for a forcing that "lost nothing" would rest on the operator's word that no disk was old, and a list of unpins would need a bound. So the manifest now has each shard's latest commit, and a forcing counts only if the log that it kept ends before that.
Test: `a_backup_lets_go_of_what_was_unpinned_before_a_forcing_that_kept_all_that_the_last_one_saw`.
