# Quotas are checked at the door

**The problem.** [The first design](quotas.md) charged each pack as it was written. A fault has a task write again, so each kind of repeat needed a pardon: tracked
attempts, runs, refunds, packs taken up, half a quota for repeats and a pool for garbage. It had 29 bugs, and three were open. One restart failed a job that fitted
its quota, filled disks that were 60% full, or took another user's quota to zero.

## The rule

Only what a recount has found to be *kept* gets a request refused. What has been admitted since, and the *loose* packs that nothing keeps, can only make a
request wait. Those figures may therefore be too high, and nothing ever has to be taken off them: each recount replaces them. A waiting request asks for an early recount,
so on a small farm the truth comes in about two seconds.

| Option | Why not, or why |
|---|---|
| Check only submits, puts and pins against the last recount | A running job could keep any amount for two minutes. The fault harness allows a quarter over the quota. |
| Count accepted bytes in the ledger | Exact, but each shard sees only its own jobs, so the overshoot grows with the shards. It also misses tasks that write and return nothing. |
| Charge shard 0 at the door, keyed by task so that a repeat replaces its charge | At 25,000 tasks a second, six million keys in shard 0's state. |
| Have each disk limit a user's recent writes | No leader, but many long attempts could each hold a quota for ever. |
| **Refuse by the recount, and wait for all else** | Chosen. |

These were compared by reasoning; only the last was built.

Allowances were to go too, and could not. Without them each result costs a commit on shard 0, and its outage stops every task that writes. But they are no longer
reported or saved, since the recount finds whatever came of them. A node that restarts gets its share again, beyond both bounds until the next recount.

Garbage needs a bound of its own, or tasks that write and return nothing fill the farm. That is the *margin*: an eighth of what others leave, as the old pool's share was. It is one
comparison. Recomputations, spilled blobs and long logs use it too, in place of a run of their own.

**What it costs.** A request near the quota waits for a recount where it used to be refused at once. After an early recount the collector rests eight times as long as the scan
took, so in a very large store that wait is a period. That was not measured. `kiln usage` may show twice what was stored during a recount, until the next.
A result that takes over a second from the door to the ledger can be missed by a recount, and only the margin bounds that.

## Wrong guesses

- Requests had no ids at first, since a repeat could only cause a wait. The test that repeats every request then waited for ever: each try's first copy took the room that its second needed.
- Others' running data was first counted at its two copies. That raised the documented default from 48 to 65 MiB in `anothers-restart-zeroes-a-quota`, whose set-up then
  never ended. The documented rule now stands, with a floor of half of what is really free. On disks that are 78% full of such data, the default is 5.5% of the room and not zero.

## A restarted parent

It must write its children's arguments again to find their ids, and their specs keep the first copy.

| Option | Why not, or why |
|---|---|
| Skip storing for children that the ledger has | Large blobs are shipped while they are written, before any spawn. |
| Keep the layout of packs, and ship a duplicate only if it is needed | A root that returns what it gave its children still stores it twice. |
| **Link to the earlier records, as an upload does** | Chosen. There is one copy, whatever the parent does with it. |

At its first write, a later attempt asks its leader for the packs of its children's arguments, keeps those that its own task wrote and that a holder vouches for, and holds them.
A recomputation does the same but leaves out its original's packs, so it fills the same packs. If it cannot read what the original linked to, it differs, and the lost result is not restored.
That takes the loss of both copies of two writers' packs. Nor is an earlier attempt's pack recomputed if a result links to it.

## The disk budget

`--disk-budget` gave 90% to the stores and bounded nothing else. Now stores, reuse stores, compiled modules and logs each have a share. **The ledger is still not bounded.**

"Keep all that a local cluster writes within its disk budget" also capped the space that a ledger sees. A fixed share would refuse ordinary jobs, so it borrowed from its node's store.
With 600 MiB, and jobs whose small blobs take 18 MB of the ledger each:

| The ledger may borrow | What happened |
|---|---|
| All that packs leave | It took 89 MB a node, the store had no room for finished jobs, and so it could not shrink. The fifth job was still waiting after three minutes. |
| Three quarters of that | The folder peaked at 414 MiB, but the fifth job was still waiting after 80 s, with the stores 26% full. The likely cause is that old snapshots keep the loan, since only a growing log replaces them. |

A job that waits for ever is worse than an overrun, so that part was removed. A cure must snapshot when the state has shrunk. Even then, the twelve jobs of
`testing/known-bugs/fixed/disk-budget-exceeded` at a632d0b4 leave about 16 MB of record each, in three copies, so they fit only if records share their small blobs.

## Tests that were replaced

The harness's checker, load and scenario are unchanged.

| Was | Now |
|---|---|
| The catalog's tests of tracked attempts, repeats, the pool and double charges | `no_number_of_lost_attempts_gets_a_write_refused_or_shrinks_anothers_quota`, `users_who_write_garbage_never_fill_the_disks` |
| `a_pack_that_waits_through_two_recounts_stays_charged`, expected to fail | `a_pack_that_waits_through_two_recounts_must_still_fit_before_it_is_kept` |
| `an_upload_is_charged_once_whenever_a_recount_begins` | `an_upload_that_a_recount_counts_twice_leaves_room_for_another`. It allows a double figure until the next recount. |
| `what_two_attempts_wrote_counts_once_even_if_a_live_job_needs_both` | `a_restarted_parent_stores_nothing_again_that_it_has_given_to_children`, which also checks the disks |
| `a_node_that_restarts_does_not_spend_an_allowance_again` | That promise was given up. `a_node_that_restarts_admits_nothing_until_it_has_read_its_allowance_and_then_only_that` checks what is left. |
| `a_user_who_is_charged_past_their_quota_takes_no_more_of_the_others_room` | `what_a_recount_counts_twice_takes_none_of_the_others_room_after_the_next`. The others now wait for that recount. |

## Checked independently

**One user could fill the farm.** An upload was checked only against what its user keeps, so it came on top of a full margin. With three disks of 100 MiB and default quotas, two sleeping tasks
held 55 MiB and a `put` added 46. The disks were 84% full, and the 15 MB job of a user who stored nothing failed with `over_quota`. An upload now meets the second bound too
(`an_upload_waits_while_its_users_garbage_fills_the_quota_and_the_margin`). The price is that a `put` can be refused while its user's garbage is larger than the margin, since a client does not wait for a collection.

**Left open at first.** The first design had neither. Both have since been fixed, and their tests are now ordinary ones.

| Fault | Why it is not a small fix |
|---|---|
| A parent that writes other bytes on each run fails after one restart. With 20 MiB of arguments under a quota of 30, the first design succeeded. `a_restarted_parent_that_gives_its_children_other_bytes_still_fits_in_its_quota` | Orphans' objects should count as loose. But a child is not known to be an orphan until the parent spawns another, whose arguments have met the door by then, and a refusal rests on a recount from before the restart. |
| A restarted parent's result is not restored if the earlier attempt's packs that it links to are lost. `a_restarted_parent_that_returns_what_it_gave_to_a_child_is_computed_again` | The ledger has no writer or cuts for an attempt that did not finish. From the code, the same goes for a restarted parent that finished in format 7, since its recomputation links where it did not. |

The second now leads to [a fresh start](fresh-starts.md). For the first, counting orphans as loose would not do: by arithmetic, the test's margin is 8 MB, and their 20 MB are never collected.
A design that has not been built has the recount say how much only unclaimed children keep, and excuses that up to the quota and half of the room beyond it. A restarted parent would then be refused only after a recount that began since.

Smaller things, with no test:
- The first design held all users' temporary writes to a quarter of the room. Now each further user takes an eighth of what is left, even with a quota of zero.
- An upgrade forgets what was stored since the last recount, until the next. A `put` past the quota was still refused, by its pin.

No link led to lost data. Three users each restarted a parent up to three times in each of four rounds, 2 MiB below their quotas, with `store.hold_ms` at 3 s. Each parent cancelled a third of its
children and returned all their arguments. All twelve results were read whole, three periods later and with another node down. Jobs of 200 tasks at 93% of their quotas also outlived the loss of two of four nodes.

## Leftovers

That design is now built. A *leftover* is a task that its parent's current attempt has not spawned, or one below it. That is known from the moment of a restart, before any task is an orphan.
The recount says how much only leftovers keep. It is excused up to half of the room beyond the quota, so the disks cannot fill, and up to four quotas, since a guest can have itself retried.
Other users' default quotas still count it, as it is on the disks.

| Option | Why not, or why |
|---|---|
| Let leftovers' objects be collected | A later attempt may reattach to one and return its result, which would then be needed again without a hold. |
| Excuse one quota, as first planned | A second restart would fail the job. |
| Wait for a fresh recount only in a restarted parent | Its new children are first attempts, and meet the same old figure. So does the next job after one that has just ended. |
| **Any task waits for a fresh recount, if it would fit without its user's live jobs** | Chosen. Such a refusal takes two recounts, about four seconds. |

A parent that is restarted without end needs room without end, so some bound must stay. It is now an assumption of the guarantees.

## Finished jobs were the overrun

The twelve jobs of `disk-budget-exceeded` have 12 MB of different bytes among them. Only one is ever live, so what overran was finished jobs: each stayed in the ledger for five to ten seconds however many followed,
and then its small blobs stayed in its record for a week, in three copies. Larger inner results are a cache that makes way on full disks, and these were not.

| Option | Why not, or why |
|---|---|
| Cap the ledger at its tenth | By arithmetic, a budget of 1 GiB would leave a user 7 MB of live work, and the default on a laptop would refuse a million tasks. |
| Let it borrow from the store, as [before](#the-disk-budget) | By arithmetic, the fourth job is then past its limit, while the folder has a third of its budget. |
| Let records share small blobs | Within a job that saves a third. Between jobs, each would have to be a stored object with a name. |
| **Archive a user's heavy jobs as soon as they submit another, and leave inner blobs out of records once the disks are half full** | Built. The folder peaked at 536 MiB of 600, and every job succeeded. The two were not measured apart. |

It is half, and not the cache's 80%, because a record cannot be evicted later. **Live work is still not held to the budget.** To hold it would fail jobs that succeed today, on a disk that has room.

## Corners that the manual leaves out

- A client that makes more than three copies pays for them. Of what others wrote, a user pays only for the chunks that they need.
- Pinning what another user keeps sets that much quota aside, unless it is under an eighth of what is left. `kiln usage` does not show it, but writes cannot use it.
- What a user wrote must fit in their quota once it is pinned, returned by a job or published, even if it had become free as an inner result.
- What a lost or speculative attempt wrote counts only if it was given to a child. A speculative attempt that would have to wait for garbage to be collected is given up.
- A result takes its size from an allowance twice: to be written, and to be kept. Without shard 0, a task that needs more waits, and starts again after `store.patience_ms`.
- An early recount takes about two seconds, or up to a period in a very large store. A `put` waits for a quarter of `store.patience_ms`, and is then refused.
- What was stored during a recount may show twice in `RECENT`, until the next.
- The margin beyond the quota is for recomputations, small blobs that are moved out of a task's memory, logs of over 1 MiB, and results that take over a second to commit.
