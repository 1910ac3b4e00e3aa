# While one finished job's record is lost, no garbage is collected on any node

**Found** by reading, at bdb6977.

**How it showed.** Three holders of one segment died. An unrelated object was still there 15 periods after it was unpinned.

**Cause.** Only the segment said which objects its jobs need, so the collector gave up each round.

**Fix.** The ledger keeps, with each segment, a hash of 32 bits for each pack that has a root of those objects. While the segment cannot be read, the packs that match are kept whole, with
all that they refer to, and are charged to their writers. The rest is collected, compacted and recounted as usual. `kiln status` and the leader's log still say which jobs are lost, and
`wait` and `drain` still do not call that safe. It costs each replica four bytes for each such pack, or about 50 MB for a studio's week, by calculation. A segment that refers to over 200,000 packs has no hashes,
and keeps everything while it is lost.

**Test.** `garbage_goes_while_a_job_is_unreadable_and_all_that_it_needs_stays` in `crates/store/tests/store/retention.rs`, and `a_lost_segment_keeps_its_objects_and_says_so_until_an_operator_deletes_its_jobs`
in `crates/shard/tests/shard/archive.rs`, which replaces one that asked for collection to stop. Each was seen to fail with its part of the fix switched off. The script holds, and so does its control.
