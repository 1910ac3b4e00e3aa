# Two builds within every limit filled the ledger's disk, and stopped their shard

**Found** independently, at bdb6977.

**How it showed.** Every replica stopped with "No space left on device" as it wrote a snapshot, again and again.

**Cause.** Admission knew nothing of the disk, and a failed snapshot was fatal.

**Fix.** A leader asks its replicas every 2 s what they have room for, and logs the majority's figure when it changes. The ledger counts each user's live and recent jobs against that,
and refuses submits, spawns and large results with `too_much_live_work`. [For others' work a job only waits](others-work-fails-a-large-job.md). A snapshot that would not fit is not begun, and is tried
again every 5 s while the replica carries on.

The 2 GiB that a user may have never fitted in the 2 GiB of disk that the documents ask for. Now such jobs are refused on such disks, and docs/operating.md says how much disk the
full limit takes. The estimate is cautious, so a job that would just have fitted may be refused. The catalog is not counted. Speed was not measured. The formats change.

**Test.** `jobs_are_refused_before_the_ledger_outgrows_its_disk` in `crates/shard/tests/shard/operating.rs`, `work_that_the_disks_have_no_room_for_is_refused_and_leaves_room_for_others` in
`crates/ledger/src/tests/room.rs`, and `a_snapshot_that_does_not_fit_stops_no_replica_and_is_taken_once_it_does` in `crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script and its control hold.
