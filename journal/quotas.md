# Storage quotas, and the other things that one user could take

Charging writes, and reporting allowances, were later replaced by [a check at the door](quotas-at-the-door.md).

**The problem.** One job could return blobs until every disk was full. They were kept for a day, no command freed them, and
nothing said whose they were. `a_user_who_stores_all_that_they_can_leaves_room_for_another` failed so before this change.

## Counting

| Option | Why not, or why |
|---|---|
| Sum the lengths of the handles in the ledger | Each edit of a 40 GB snapshot would count as 40 GB more. It misses what a running task has written. |
| Only count in the collector's scan | Exact, but two minutes late. The reproduction fills its disks in seconds. |
| A share of each disk, enforced by that disk | No lag and no leader, but every holder would have to be told when a pack becomes cache, or passes to another user. |
| **Charge as packs are written, and let the scan correct it** | Chosen. |

These were compared by reasoning; only the last was built. A node asks shard 0 for an allowance: a quarter of the user's
remaining room, divided among the nodes. So it asks about once a period when there is plenty, and for every pack near the limit.
Uploads ask for every pack, by its id. Charging each of three holders a third looked simpler, but a client that sent one copy would
have paid a third and let repair make the rest.

Garbage counts until it can be collected. If it did not, a user could write a whole quota in each of the three periods that
it lasts. For the same reason a user who holds an object becomes its payer.
[Compaction](compaction.md#who-pays) later made that, and pins of other users' data, exact to the record.

## The default

A fixed half lets two users fill the cluster, and a fixed hundredth makes a small cluster useless. Half of what the others leave is
the dynamic threshold that switches use for shared buffers (Choudhury and Hahne, 1998). It needs no setting, and always leaves as much
free as the last user to fill their quota holds. The price is that a default quota shrinks as others store more. That stops new writes, and removes nothing.

The first operator has no quota, as root has none, so a cluster that one person uses can be filled.

## While shard 0 is out of reach

At first, a node that had no answer from shard 0 in a second checked no quota for 5 s, and let uploads and pins through. That broke the promise, which
excuses only a shard with no leader, and the checker excused such writes too. Under faults one user kept 3.1 times their quota. With the excuse removed,
`a_quota_holds_on_nodes_that_are_cut_off_from_shard_0` failed on that code: all 36 writes were accepted, which is 14.4 MB against a quota of 1.8 MB.

| Option | Why not, or why |
|---|---|
| Let writes through only while the shard has no leader | A node cannot tell that from being cut off. |
| Make every write wait once its allowance has expired | One shard's outage would stop every task that writes, within two minutes. |
| Keep the last allowance spendable, however old | A node would know nothing of a user who had not written there, and a month-old allowance would outlive a lowered quota. |
| Give every unknown user a standing allowance | A user who has just been given a small quota would overshoot it without bound. |
| **Read every account's allowance once a period, and spend that when shard 0 does not answer** | Chosen. |

These were compared by reasoning; only the last was built. While shard 0 answers, writes ask as often as before. The read is one call a node and period, and is not logged.
By arithmetic, not measurement, that is about 50 kB for 2,400 users, or 2.5 MB/s from shard 0's leader to 6,000 nodes.
A user who has no account is not in it, and waits. Uploads and pins simply wait, since they need shard 0's roster anyway.

A node used to forget unreported bytes after a period, on the assumption that a recount had seen them. An outage stops recounts, so it now waits until two have ended.

The room in the promise is what the user had when a node last heard from shard 0, so a lowered quota reaches a node's allowance within a period, or when its cut ends.
Two gaps were found by reading, and remain. Each lasts until the next recount.

- A node that restarts forgets what it has not reported, and is given a new allowance. Each restart can add one node's share of the quarter.
- A recount drops the charge for a pack that was still on its way to the catalog when the recount began.

Ten seeded runs with `--quotas` (20101 to 20110, of three or four minutes each) passed no quota, with no write excused. They shared 16 cores at a load of 70 to 360, and four failed other checks.
In 20101 the shell that had started it sent SIGHUP to two paused nodes. 20102 missed a cancel's deadline and a restart's, 20104 two restarts' by 0.2 s, and in 20110 a small job took 5.3 s, of which 3.1 s
passed before its submit was accepted. The load is the likely cause, but that was not shown. On the old code, seed 20104 missed a cancel's deadline, and passed no quota either: only the scenario tells the two apart.

## What else one user could take of a leader

| Found by reading | Now |
|---|---|
| Results, staged names and small logs of tasks that were already spawned were charged to no user, or were never checked. | `Ledger::charge` |
| A task that parked repeatedly was listed again each time. | A set |
| Thousands of waiting joins could each be left holding a reply of 8 MB. | 128 MiB of unwritten replies for each user |
| Calls were paced by count and size, but differ a thousandfold in time. | Each user gets an eighth of the leaders' time |
| Each round of placement looked at every job that fitted no node. | A moving window of 512 classes of needs |
| `kiln status` walked every waiting job. | Counts are kept as tasks come and go |
| A rerun skipped admission control, and hashed up to 80 MB on the leader's thread. | It takes a ticket, and hashes nothing |
| Joins that had given up stayed until their task ended. | They are swept every 5 s |

Left as they were: cancelling or deleting a job of a million tasks is one command, and holds its shard up for all of it. The limit on live
work is for each user, so many users together can still fill a leader's memory.

## One user's overshoot emptied everyone's quota

`a_hostile_user_holds_nobody_up` failed once: the ordinary user's jobs were refused at a quota of 1.2 MB, on disks with room for 175 MB.
That quota means that the others were charged 172 MB, about twice the 84 MB that the hostile user was allowed. A census adds what was
reported after it began to what it saw, so a burst of writes during one is charged twice until the next. That is the only way to such a figure
that we found; the accounts of that moment were not recorded. Since a default quota is half of what others leave, the excess came out of everyone's.

A user now takes from the others' room only up to the quota that they had when they last wrote. The double charge remains, and falls on them alone.
