# A node whose disk hung was never quarantined, and its tasks hung with it

**Found** independently, at d3f51a3.

**How it showed.** With a worker's file system frozen, tasks with small inputs stayed "running" there until the thaw. The node kept its sessions and was given more.

**Cause.** Small writes to the cache were made on the `bulk` runtime's workers, on the belief that a write to the page cache cannot block. They stopped that runtime,
which also ran the watchdog. And the watchdog saw only the commit thread's writes.

**Fix.** One thread writes the cache (`disk/cache_writer.rs`), and nobody waits for it once the disk has failed. The watchdog runs on the control thread, and also
times the cache's writes and the reads that go to the disk. While a module has been loading for over a second, it creates an unnamed file each second, so that a hang is noticed there too.
That trial is on the store's file system: it says nothing of a `module_cache` on another disk.
It costs a thread, and a wake-up for each small write to the cache, which no reader waits for. A read that takes 15 s now fails the disk. The speed was not measured.

**Test.** `a_write_to_the_cache_that_hangs_fails_the_disk_and_stops_no_read` in `crates/store/tests/store/retention.rs`. Without the fix it hangs. The script now says HELD.
The timing of reads has no test of its own.
