# A finished task ran again if its shard was away for eight seconds

**Found** by the fault harness on 6,000 nodes, which reported 20 "finished" tasks that ran twice after the replicas lost power.

**How it showed.** Eight nodes ran `kiln-faults load --users 12`, and all three replicas were killed for 12 s, twice. These are the attempts whose guests stopped during an outage, or in the second before it, in one run each.

| The guest | Before | After |
|---|---|---|
| Ended by itself, its result was never offered, and the task ran again | 14 | **0** |
| Ended by itself, and its result was offered and stood | 119 | 367 |
| Was stopped when its lease ended, and ran again | 97 | 73 |

**Cause.** There were two.

- When a lease ended, the node gave up every attempt of that shard. That included one whose guest had returned, and whose result waited for shard 0 before it could be stored.
- The harness took any guest's stop for a finished task. A guest that promise 4 stops 8 s after a power cut is outside the 2 s for which a fault excuses it. Most such guests are parents that wait for a child. The 20 all stopped at about one moment, which fits this cause and not the first. Their traces were not kept, so that is inferred.

**Fix.** Only an attempt that has a running guest needs a lease (`WorkerState::end_for_want_of_lease`). A native command's guest ends when its process does, before its outputs are hashed. An attempt that has yet to start is kept too, and stops counting as load after 8 s, since its leader could hear of a release only when it could also give a permit.
The checker now excuses an attempt that offered no result, and stopped one lease after a fault of several nodes began.

**What still runs again.**

- A guest that is running or waiting when its lease ends. That is promise 4.
- A result with a copy on a node that restarts before the result commits. The ledger cannot know that the copy survived (promise 1). A few results in each run were offered and ran again, at the moment of the kill, which fits this.
- A result that cannot be stored within the store's patience of a minute.

**Tests.** `a_result_that_is_computed_while_the_shard_is_away_is_not_computed_again` and `a_guest_that_still_runs_stops_with_its_lease` in `crates/shard/tests/shard/lateness.rs`, and `a_guest_that_stops_with_its_lease_may_run_again_and_one_that_had_a_result_may_not` in `testing/faults/src/check/tests.rs`.
