# A disk that could not read was healed without end, and its copies were never replaced

**Found** independently, at bdb6977.

**How it showed.** 45 s after one node's reads began to fail, it had healed 1,200 times, and its files still had two readable copies.

**Cause.** A healed copy counted as sound without being read, and only failed writes marked a disk as failed.

**Fix.** A copy that replaces another is read back from the disk before it counts, and before the old one is erased. If that fails, the disk has failed, until a
trial write can be read back too. It costs one uncached read of each healed or pruned pack (not measured).

**Test.** `a_disk_that_cannot_read_back_what_it_heals_has_failed` in `crates/disk/src/tests.rs`, which failed without the fix.
The script and its control now hold.
