# The first backup after an upgrade deleted the only copy of a pin that a forced recovery had lost

**Found** by independent testing of backups. The latest backup was of format 13, `force-recover --accept-loss` lost a pin, and the next backup succeeded.

**Cause.** The guard compared each shard's count of forcings with the manifest's. Format 13 has no counts, so no shard was compared.

**Fix.** A missing count is zero, so any forcing may have come after the backup. A farm that was forced long ago, and has unpinned something since its last backup of format 13, needs a new folder once.

**Test.** `a_shard_is_cut_back_by_a_later_forcing_that_may_not_have_kept_what_the_backup_saw`.
