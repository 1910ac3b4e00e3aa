# A burst of writes onto evictable results filled the disks

**Found** as the second cause of `a_hostile_user_holds_nobody_up`'s failures. [The first](anothers-garbage-holds-up-small-jobs.md) was in the accounts.

**How it showed.** While the hostile user filled her quota, others' writes waited for disk space: 3.8 s in one run, and 2.8 s in one of 30 more.
Sampling the disks and the accounts every 2 s showed about 420 MB of 524 in use while all accounts together had 23 MB. She then wrote 42 MB within 2 s, and all five disks were full.

**Cause.** Quotas count finished jobs' inner results as free room, since they can be evicted. But eviction happened only at a collection, and only above 80%.
The other 20% was assumed to take a period's writes. Here one period had already filled 44%.

| Option | Why not, or why |
|---|---|
| Count evictable data in the accounts, and make large writers wait | By totals, the ordinary user (30 MB) was larger than the hostile one at that moment. Only their rates differed, and a limit on the rate gave the ordinary user new waits on paper. |
| Evict by the last collection's plan when a write finds the disks full | The plan would have to be kept for a period, in tables of up to 256 MiB. Not built. |
| **Leave room for the largest recent burst,** from a fifth to half of the disks | Built first. The first burst still filled the disks, and small jobs took up to 8.6 s. It stays, since a scan of a large store takes minutes. |
| **Measure the disks between collections, and scan again once they pass 80%** | Built. The scan goes by the last collection's clocks, whose holds have been waited out, so it is as safe as a late collection and keeps nothing. |

**Cost.** After a burst, inner results are evicted sooner, so less is reused. A farm whose disks take many periods to fill never notices.

The oldest half of the spare results can be small: one eviction took 52 packs, and the write waited another 3.9 s. So the second eviction of a period takes three quarters, and the third seven eighths.
Holders now ask about their collected packs at once, where they waited for their next batch of reports.

Shard 0's leader asks up to 32 nodes for their room every 2 s. A burst that outruns a scan still makes writes wait for that scan.

**Tests.** `inner_results_make_room_for_a_burst_without_waiting_for_a_collection` and `eviction_leaves_room_for_a_burst_like_the_last`. The scenario is unchanged. `inner_results_are_kept_while_there_is_room_and_then_the_oldest_go_first` filled 35% of a disk in one period, and now gets to the same 75% in four steps.
