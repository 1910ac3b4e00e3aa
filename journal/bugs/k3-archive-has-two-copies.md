# A job left the ledger when its archive had two copies, where three are promised
**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run. Until repair came round, two bad disks could lose the records of finished jobs, which the ledger had held three or four times.

**Cause.** A segment was stored as any output is: on two nodes, with the third copy left to repair.

**Fix.** The writer offers the segment to the nodes that are up until three have it. It makes do with two only if the rest are full, have failed or do not answer, since [waiting for those stopped all expiry](one-full-disk-stops-expiry.md). Repair then makes the third when it can.

**Test.** `a_writer_can_wait_for_the_third_copy_that_repair_would_make_later` in `crates/store/tests/store/holds.rs`. It fails with the wait switched off. It tests the store's part, and not that the archive calls it.

**Still open.** A job still leaves the ledger with two copies while no third node can take one.
