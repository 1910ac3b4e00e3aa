# A replica whose disk was full was never replaced

**Found** independently, at 17a8669.

**How it showed.** A minute later it was still a member, beside a spare node. One more death then stopped the shard.

**Cause.** It started again every 2 s and answered a heartbeat, and the leader went only by silence.

**Fix.** A probe's answer says whether the replica has stopped. One that is found so, and 45 s later is found so again without having caught up, is replaced. A new replica that
stops is given up for another host; the leader would have waited for it for ever. The wire format changes.

**Test.** `a_replica_whose_disk_stays_full_is_replaced_on_a_spare_that_has_room` in `crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script and its control hold.
