# A parent hung after its child's arguments had waited for disk space

**Found** by running `a_hostile_user_holds_nobody_up` six at a time on 745e28e6. Three of the 12 runs that finished failed, each with one or two small jobs that had not ended after about 95 s.

**How it showed.** The root's node logged a write that waited for disk space just as the root began, and that wait cleared within 4 s. No child with new data ever started.

**The wrong guess** was that a [reserved](../timers-are-times.md#reserved-children) child's spec was lost on its way to the ledger. It was never sent.

**Cause.** A parent's batches of children go through one buffered stream, which nobody polls while the first batch is handed over. After a long wait that batch's holds are stale, so handing it over persists its arguments again.
`admit_own` held the scratch's lock on its admitted packs across an await. If the second batch had got that far, it lay in the stream with the lock, and the first waited for it for ever.

The flaw was old. But the second batch used to seal its packs only when its turn came, so it was still waiting for a disk at that moment. Since a wait that goes on early seals them, they are stored by then, and it goes straight to the lock.

**Fix.** The task that `admit_own` spawns takes the lock and gives it back, so it does not matter whether the caller is polled. The store's other asynchronous locks are not taken by a caller of `persist`.

**Test.** `a_persist_that_is_left_unpolled_holds_up_no_other` leaves one call at each of its waits in turn, and makes another.
It hangs without the fix. No hung node was inspected, so the scenario's link to this lock rests on that test and on the code.

**The scenario, unchanged,** with this fix and [eviction on demand](evictable-results-fill-the-disks.md), in debug builds:

| Where | Passed | Slowest small job, of 5 s |
|---|---|---|
| Eight processors of their own, two to four runs at once | 34 of 34 | 4.3 s, and 1.3 s with two at once |
| 24 processors that were shared with compilers, at a load of 60 to 670 | 27 of 30 | 6.3 s |
| The same at a load of 270 to 680, with three runs in one scheduling group | 3 of 12 | 8.9 s |

No run hung, and no task waited for disk space in any run whose logs were searched, which include all that failed. The three failures of the second row were in three clusters at the same moment. In the one that was traced, each commit took about 250 ms.
