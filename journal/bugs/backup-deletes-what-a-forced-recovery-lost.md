# A nightly backup deleted the only copy of what a forced recovery had lost

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** A pin was in the backup, and the farm forgot it with `--accept-loss`. The next backup took it for unpinned, and deleted it.

**Cause.** A folder was refused only to another cluster, and a forcing leaves the cluster the same.

**Fix.** The manifest has how often each shard has been forced. If a shard has been forced since, and lacks pins whose time is not up, the backup refuses until they are restored. A manifest of format 13 has no such count, so the guard begins with the first backup after the upgrade.

**Test.** `a_backup_after_a_forced_recovery_does_not_drop_the_only_copy_of_a_pin` in `crates/cli/tests/cluster/team/restores.rs`.
