# A restarted parent's clock loses the time for which its shard could not commit

**Found** by seed 13100349 of the simulation's `restarts`, on 87d3b3ad. It is open.

**How it showed.** A parent ended 5.09 s after it first started. Its monotonic clock then read 3.01 s, though one of its children had run for 3.24 s.
One replica of three was damaged, and another's fsync failed, so the shard committed nothing for 2.07 s. The parent's last attempt started just as that ended.

**Cause.** The scheduler gives a new attempt its clock as of `Ledger::latest_stamp` (`scheduler/tasks.rs`). That is when the last applied entry was proposed, so the time that it took to commit is left out.
This is read from the code, and the missing time matches the stall. No fix was tried. The first guess was [a slow handover](slow-handover-shortens-a-parents-clock.md), but the attempt started within 20 ms of the first commit.

**What would fix it.** The leader should read the clock that it stamps entries with when it sends the attempt. That changes no format.

**Test.** `a_parents_clock_counts_a_stall_of_its_shard`, which is expected to fail.
