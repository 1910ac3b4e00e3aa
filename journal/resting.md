# Idle sessions rest

**This is not in the product.** It touches the promise about cancels, and it has not been checked independently.
Its code is `journal/patches/resting.patch` in cf5d1c94, which applies to 0c924fba.

**Problem.** Every node renewed a lease with every shard once a second, whether or not that had work for it. An idle leader of 6,000 nodes took half a core, 800 MB and 15,100 descriptors.

**The roofline.** Somebody must hear from each node about once a second, or silence is noticed late. A renewal and its grant are two messages, or 18 µs. With 16 shards to share 6,000 nodes,
that is 0.7% of a core for each leader, and 750 descriptors. [Only closing sessions](homes.md) reaches the second figure, and a release would pay for that.

## The design

Each node has a *home* shard, by its id, whose session never rests. With any other, a node that has nothing to do or to report asks to *rest* when it renews.
The leader's grant says for how long, if the ledger has no attempt on that node. The time is 10 ms for each node of the roster, up to a minute, so a leader has about 100 such renewals a second at any size.
Below 200 nodes no session rests.

A rest ends early when the leader sends a start or asks for a confirmation, when the node has something to report, or when its permit from home lapses.
A home that loses a node tells the other shards, which then ask that node to confirm, and judge it for themselves.

## Why the promises hold

A rest changes when a node asks for grants, and when its silence is noticed. It changes neither what a grant allows nor for how long.

| Promise | |
|---|---|
| Bounded cancel | A resting node's permit lapses as any other does. An attempt that is sent to it starts only under a new grant, which a quorum confirms, and which follows every earlier stop. Fences, their confirmation and a new leader's doubt of every node are as they were. |
| Nothing lost | A leader allows a rest only with no attempt on the node, and a start ends it at once. So a node that has an attempt is timed as before, from the start at the latest. |
| Durable join | A crash still closes every session. Only silence is noticed later, and a silent node's copies counted before too. |
| One attempt, true bytes | Untouched. |

**No healthy node may be taken for lost.** So a node must never believe that it rests while its leader does not. The leader decides, and the node heeds only the grant that answers its latest renewal.
The leader ends a rest only by sending something that ends it on the node too. If the node alone decided, its last result could still be on its way to the ledger, and the leader would time it.

**Revocations.** A node serves people only while it has some lease. Its home's is enough, and all its sessions wake 6.5 s before that ends.

**Other versions.** An older node never asks to rest, and an older leader never allows it.

The simulation's `resting` scenario lets the sessions of a few nodes rest for 2 to 60 s, under all its faults, with the same checks as the others.

## What it measured

These are 1,000 nodes of six slots and four shards, on 32-core machines that ran nothing else. Each figure is one run, and every answer was right.
The two columns are the same builds, with resting switched off and on. Their [orders of tasks](siblings.md) differ between runs.

| | Without | With |
|---|---|---|
| An idle leader, % of a core: shard 0; the others | 18; 14 | 13; 8 to 9, and 15 s later in another run 9; 7 to 8 |
| Its MB; its descriptors | 135 to 141; 3,050 | The same |
| A cold `release`, seed 70811, against the bound | 1.33, 1.24, 1.30 | 1.17, 1.14, 1.15 |
| Its nodes' processor time, s | 490, 499, 514 | 429, 407, 385 |
| Its everyday median, ms | 150, 142, 299 | 81, 66, 50 |
| Its everyday p99, ms | 1,291, 1,166, 2,122 | 453, 409, 409, but 1,267 on seed 90431 |

With resting, a leader that was killed after 3 s added 0.4 s to the release, made the p99 1.3 s, and had no node taken for silent. It need not have been the release's own leader.
A cancel of 17,248 attempts with 129 nodes paused was acknowledged in 2.38 s, and every deadline held.

**The targets are missed.** With four shards a quarter of the nodes are at home, so a leader keeps a third of its renewals. What the other 5% of a core is was not traced at this size.
A connection takes a leader about 45 KB, of which only about 7 are not zeros, so there is room there. The slowest everyday jobs now come in the first 0.4 s, while the module is compiled and the build spawns.

4,000 nodes on one such machine, without resting, never kept a quorum. So nothing larger than 1,000 has been run.

## Checks

The shard's tests and the simulation passed, with 12 seeds of `resting`. Longer runs of that scenario were begun three times, and none gave a result. The fault harness has too few nodes for any session to rest.

## Small jobs that queued in a rush

In `rush` on 250 nodes, the slowest everyday jobs queued for 150 to 300 ms, long after the start. By reading, each of ten releases has under a sixth of the farm, so it counted as *modest*, and shared time slices with them.
A user's waiting tasks now count too. **That is not confirmed.** Side by side on 200 nodes, the slowest jobs queued for 7 ms with the change and 43 without. But the p99 was 353 ms against 278, since the cold start decided it.
The result of `a_small_job_shares_no_time_slices_*` has not been seen, with the change or without.
