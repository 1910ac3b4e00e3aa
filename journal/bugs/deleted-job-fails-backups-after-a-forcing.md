# After a forced recovery, one deleted job failed every later backup

**Found** by independent testing of backups. The forcing had lost nothing, and the restore that the error asks for did not help, since it refuses a deleted job.

**Cause.** The guard that keeps a backup from dropping lost pins counted jobs that their shard remembers deleting.

**Fix.** Those no longer count. A job that has expired still does, since it may have expired because its pin was lost.

**Test.** `a_backup_after_a_forced_recovery_lets_go_of_a_job_that_was_deleted`.

**Still open.** A shard does not record whether a forcing could have lost anything, nor remember an `unpin`. So an `unpin` between a backup and the first one after a harmless forcing still makes that one refuse. A new folder gets past it.
