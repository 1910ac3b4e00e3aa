# A job left the ledger when its archive had two copies, where three are promised
**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run. Until repair came round, two bad disks could lose the records of finished jobs, which the ledger had held three or four times.

**Cause.** A segment was stored as any output is: on two nodes, with the third copy left to repair.

**Fix.** The writer offers the segment to the nodes that are up until three have it. It makes do with two only if the rest are full, have failed or do not answer, since [waiting for those stopped all expiry](one-full-disk-stops-expiry.md). Repair then makes the third when it can.

**Test.** `a_writer_can_wait_for_the_third_copy_that_repair_would_make_later` in `crates/store/tests/store/holds.rs`. It fails with the wait switched off. It tests the store's part, and not that the archive calls it.

**Later.** Making do with two copies was the same bug. A segment now needs three, unless fewer than three nodes store or are up, in which case the ledger has no more live copies
either. Its jobs otherwise stay in the ledger, which can now expire them itself, so that [the reason for making do](one-full-disk-stops-expiry.md) is gone. It costs the leader's memory
while only two nodes have room: at 2 GiB of a user's waiting jobs, their submits are refused. Each try, once a period, also leaves two copies of one segment to be collected.
The tests are `a_writer_that_needs_three_copies_is_told_if_no_node_has_room_for_the_third` in `crates/store/tests/store/holds.rs`, which replaces one that asked for the opposite, and
`a_job_that_cannot_be_archived_is_kept_for_its_time_and_then_expires` in `crates/ledger/src/tests/retention.rs`. They were seen to fail with the fix switched off. The script now holds, and so does its control.

**An assumption, and no bug.** While only two nodes of the whole cluster are up, a job's record is archived with two copies, and repair makes the third once another is. No design can do better: a job that stayed in the ledger would be on
the same two disks, and its user's submits would be refused in the end. A test that was expected to fail asked for the opposite of the first test's last line, and is deleted.
