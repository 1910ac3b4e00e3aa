# A backup replaced a pin for good with a day's pin, after a forced recovery

**Found** by independent testing of backups. A forcing lost `kiln pin` but kept the upload's own pin, and the next backup overwrote the lasting one.

**Cause.** The guard asked only whether the object or job was still pinned.

**Fix.** A pin that now ends sooner than the manifest's counts as lost. The two ends come from different clocks, so ten minutes' difference is allowed. A restore used to leave a job's shorter pin as it was, and the refusal would then have lasted. It now lengthens that pin, as it does an object's.

**Tests.** `a_backup_after_a_forced_recovery_does_not_shorten_a_pin` and `a_pin_ends_sooner_only_by_more_than_the_clocks_may_differ`.
