# Damage to a log's last frame was taken for a torn write, if a power loss had taken its seal

**Found** by reading, when the log was written.

**How it showed.** Only in a test: a committed entry was dropped with just a warning.

**Cause.** The seal that marks a frame as durable is written after the fsync, and was not fsynced itself.

**Fix.** A cluster of one node fsyncs the seal before it acknowledges. That doubles its ledger's fsyncs, which was not measured on a real
disk. Other replicas still take such a frame for torn. To them it is an old disk: they ask their peers before they vote, and get the entry
back, so they do not pay for a second fsync.

**Test.** `an_only_replica_tells_damage_after_a_power_loss_from_a_torn_write` in `crates/consensus/src/storage/tests.rs` failed without the
fix. `damage_to_the_last_write_after_a_power_loss_loses_nothing_that_was_committed` in `crates/consensus/tests/group/bad_disks.rs` shows the
other case, which needed no change.

**Closed** by [a new design](../membership.md). If the only other replica that had the entry is gone too, no disk has it. `force-recover` now refuses until that loss is accepted: see `forcing_is_at_risk_after_damage_*` in the same file.
