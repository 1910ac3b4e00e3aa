# While the disks were full, a task that held many small blobs failed with `memory_limit`
**Found** independently. [An earlier fix](gatherer-of-small-blobs-cannot-be-recomputed.md) caused it.

**How it showed.** A task of 16 MiB that made 7,500 files of 4,000 bytes failed within a second, although space was freed 3 s later.

**Cause.** The blobs that are moved out of a guest's handles did not wait for room, and a refused one was charged to the guest's memory.

**Fix.** They wait as any write does. So on full disks a task that has over 10 MB of them now waits, even if its memory could have taken them. One that is refused in the end is still kept in memory, but if the task then passes
its limit only for those, it fails with the store's reason: `over_quota`, or that the disks are full.

**Test.** `small_blobs_that_do_not_fit_in_a_tasks_memory_wait_for_room` and `small_blobs_that_fit_in_neither_memory_nor_quota_fail_their_task_for_the_quota` in `crates/cli/tests/cluster/holds.rs`.
Both were seen to fail with the fix switched off. The script holds, and so does its control.
