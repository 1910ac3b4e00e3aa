# A restore put back a quota that had been lifted

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** After `kiln quota ada default`, a restore into the working farm set her old quota again.

**Cause.** A lifted quota looked like one that had never been set. From reading, a share from `node.toml` also came back as an override.

**Fix.** The accounts remember who was put back to the default, and a restore sets only a quota that never was. Format 13 remembered nothing, so a restore into the backup's own cluster also leaves all settings alone, unless shard 0 has been forced since. A backup marks the shares that came from the configuration, and only a cluster with another authority takes those.

**Test.** `a_restore_puts_back_no_quota_that_has_been_lifted` in `crates/cli/tests/cluster/team/restores.rs`. The share has no test.
