# A week of finished jobs

**The problem.** Finished jobs were kept in their shard's memory, with limits on their weight. At the studio's 300,000 tasks an hour, a job's
inner tasks went after 80 minutes to 3 hours. Before that, with one limit for all users, 124 failing jobs of one user emptied a shard in 10 s.
An engineer should be able to look at last week's build. [docs/operating.md](../docs/operating.md#what-is-kept-for-how-long) says what is kept now.

## Where they go

A week is 50 million tasks. Only the last option was built, so the others have reasons and no figures.

| Option | Why not, or why |
|---|---|
| Higher limits in memory | At over 1 KiB a task, 50 GB, in every replica and every snapshot. |
| A database beside each replica's log | Snapshots, old disks and replacing a replica would all have to cover it. |
| The reuse store | It may lose anything, and a join must not. |
| **Blobs in the object store** | Chosen. Copies, repair, scrubbing, quotas and collection are there already. |

The leader encodes finished jobs into a *segment*, stores it, and commits its handle with its holders' receipts. The ledger checks those as it
does a result's, and only then drops the jobs. If the leader changes before that, the jobs are still in the ledger and the blob is garbage.
The ledger keeps each job's id and key, and its segment's number.

A segment for each job would cost a pack for each, so users share one a minute. A user with more than 64 jobs or 1 MiB waiting gets segments of their
own, which must fit in their quota. If they do not, the jobs stay in the ledger, and at 2 GiB that user's submits are refused. No job is dropped.

Each segment ends with lists of the objects that its jobs refer to, so the collector need not decode the jobs. It reads the ledger first and then the
segments from the oldest on, so a job that is archived meanwhile is on a later page. If every copy of a segment is lost, nothing is collected, since its
jobs' results would go too, and the holders may yet return. Time is counted only while a shard has a leader, so a wrong clock expires nothing.

## What it costs

    cargo run --release -p kiln-ledger --example month -- 4

That gives a real ledger and catalog one of four shards' share of 60,000 jobs an hour, of five tasks each. One run, in a development build:

| | Day 7 | Day 14 | Day 21 |
|---|---|---|---|
| Ids, of kept and of expired jobs | 2.5 million | 5.0 million | 5.4 million |
| Segments | 10,080 | 10,080 | 10,080 |
| The ledger in memory | 258 MB | 399 MB | 447 MB |
| Its snapshot | 131 MB | 183 MB | 192 MB |

**The catalog costs more than the ledger.** A result of over 4 KiB is a pack, which has an entry of about 680 bytes. If every task has one, a week of jobs'
results and a day of inner ones are 4.0 million packs a shard, in 2.7 GB. That is why inner results are kept for only a day. The collector's copy of those
entries took 2.9 GB, and shard 0's leader makes one of all four shards: about 12 GB, and as much again while the compactor has its own. More shards do
not lessen that. Collecting one shard at a time, or merging old results into fewer packs, would. Neither is built, and no cluster has been run at this size.

**That understated it.** The example's copy left out the list of live objects, the compactor's marks, and a second copy of each summary that a scan made.
This runs the real collector and compactor together, over made-up pages of four shards:

    cargo run --release -p kiln-store --example collector_memory -- 1000000

| Peak resident memory, one run each in a development build | 250,000 packs | A million | 16 million, by multiplication |
|---|---|---|---|
| Before | 757 MB | 2,862 MB | 46 GB |
| Pages are taken in as they come, summaries are boxed, hints' holders are dropped, and lists of shares have no spare room | 486 MB | 1,840 MB | 29 GB |

That is a third less, and not a bound: it still grows with the number of packs. Making the two take turns should nearly halve it again. It was not built, because
a round of compaction waits for holders, and would then hold up collection and the quotas' recounts.

The short hashes of the packs that finished jobs refer to add 50 MB to each replica, by calculation.
The manual once advised 48 GB of spare memory for such a cluster, mostly for the collector. That no longer holds, since [its tables now have a bound](collector.md).

## What a second reading found

Someone who had written none of this looked for ways to lose a result: collection racing with archiving, a leader that changes in the middle, an old
disk, and a user over their quota. They found none, but did find these:

- The collector had one deadline of a minute for listing all of a shard's jobs. With an archive that took longer, it would have started again for ever,
  and collected nothing. Each page now has its own deadline.
- A lost segment was reported as a shard with no leader, and nothing said which jobs to delete. It is now named as what it is, and the leader logs the ids.
- The example above gave one job in ten a key, though the client gives one to all, and it left the catalog out.

## A compressed month

    bench/month.py --days 60 --day-s 16 --plot docs/month.svg

Five nodes, on 32 cores that others kept at a load of 14 to 215. A day of the shorter runs took 18 s. No run had a wrong answer, or a job that expired early. The figures are the
median of the last week over that of the week before, and the script fails above 1.10 for any size.

| Run | Disk | Copies | A replica's memory | The largest node's | Small jobs' median time |
|---|---|---|---|---|---|
| 30 days, release build | 0.93 | 1.03 | **1.17**, at 420 MB | 1.03, at 476 MB | 2.74 |
| 30 days, development build, smaller block cache | 0.94 | 0.97 | 1.07, at 399 MB | 1.10, at 451 MB | 0.80 |
| The same for 60 days, on that machine | **1.13** | 1.00 | 1.03, at 435 MB | 1.03, at 464 MB | 0.42 |

Two more runs of 60 days were of a release build of 6b6c07f, with `--seed 1`, each alone on an eight-core virtual machine. Both passed the script's checks.

| Run | Disk | Copies | A replica's memory | The largest node's | Small jobs' median time |
|---|---|---|---|---|---|
| As [plotted](../docs/month.svg) | 0.89 | 1.01 | 1.07, at 430 MB | 1.02, at 433 MB | 1.11, at about 20 ms |
| With `--set reuse_bytes=128000000` | 1.05 | 1.01 | 1.06, at 554 MB | 1.06, at 554 MB | 1.07, having risen from 13 to 21 ms |

In the plotted run, each day has a new snapshot, a build, 300 small jobs, and a node that is killed and restarted. Copies level off at about 290 MB once jobs begin to expire.
All the folders together stay between 1.0 and 1.4 GB from day 15, when the caches have filled. The largest node had 400 MB of memory on day 35, and 433 MB on day 59.

Memory still rises by 1 to 5 MB a day in both, which is under the script's limit and is not level. The second run's reuse store was still filling.

The first 30-day run's memory was still growing too. A heap profile of a node's first 11 days, taken with jemalloc, found under 90 MB live. What grew had a bound:
the reuse store's memtables (29 MB), chunks that are read often (17 of 64 MB), and the reuse store's block cache. That cache could take 128 MB
for a table of 16 MB, and is now at most a quarter of `reuse_bytes`. The rest of a node's resident memory is its code, and presumably what the allocator keeps.
Over the last 20 days of the long run, the largest node still gained about 1 MB a day.

The long run failed the script's check of the disk. From day 15 on, the disk went up and down between 1,048 and 1,361 MB with the reuse store's folders, whose
journals grow to 64 MB on each node before they are dropped. The last week was a rising one. The check was left as it is.

Times followed the machine's load, and not the day. In the second month the daily build seldom reused more than a tenth of its tasks. With a reuse store of 128 MB it
reused over 200 of about 440 tasks on five of ten sampled days, and with 16 MB on one, so the small store is part of the cause.
The script gives the reuse store only 16 MB, and does not shorten the ten minutes for which a newly archived result cannot be reused.

## A new id for an old key

Counting each key's uses would need every key to be remembered for ever. Having the leader choose ids would make them unique for
ever, but a client that lost the reply could not say which job it had asked for. So the client draws a random id for each submit,
and repeats that id when it retries. The ledger maps keys to the jobs that it keeps, and answers with the id that it found.

A retry may arrive after its job was deleted. A tombstone then refuses it, and also tells a join what happened. Tombstones last as long as a finished job,
far longer than any retry. Only a client that reuses an id on purpose, after that, gets a second job under it, and only under its own user's ids.
