# What the slowest jobs wait for

`bench/slowest.py` asks `kiln why` about a replay's slowest jobs. It showed three different causes. Each figure is one run.

## The busy farm: slots on the wrong node

    bench/generate.py release --profile thousand --tasks 3000 --background-per-s 300     # on 150 nodes of 6 slots, in four shards

Nearly all of the tail was queueing, and it fell on the busiest of the everyday users. Their tasks had been preempted by lighter users' tasks, on nodes where
the release held no slot, while it held hundreds elsewhere. A suspended task cannot move, and every lighter arrival passed it.

| On one shared machine | Everyday p99 over bound, cold, ms | Warm | Slowest job |
|---|---|---|---|
| Before | 3,059, 2,909 | 1,286, 1,446 | 7,590 |
| Placement compares 32 nodes and not 4, and takes the one where the heaviest user has most slots | 9,607 | | 14,618 |
| And a node offers only the slots that its heaviest job would really give up | 398, 408, 399, 247 | 490, 311, 475 | 2,045 |
| **And modest users take turns** | 276, 230 | 267, 410 | 704 |

The machine's load average was 50 to 75 for the first two rows, and 20 to 55 for the rest. The release's own time did not change beyond its noise: 41 to 48 s cold.

- **The second row was a surprise.** A node counted a job's attempts that were still fetching as slots to be had, even when lighter jobs held every slot.
  The old rule seldom met such a node, and the new one sought them out. The node now ranks all claims and reports the last job that would get a slot.
- **Turns** (`worker/slots/time_slicing.rs`) are for what is left: a parent wakes on a node that has only everyday tasks. Users who are within their share and have at most a sixth
  of the farm then share the delay, 50 ms at a time. With more waiters than half the slots, rank decides again, so nobody can use turns to starve a lighter user.
- Turns first went by the time of asking. On simulated time that can tie, and seeds 815139 and 815232 then spun for ever. They now go by ticket.

With all 1,000 nodes on ten eight-core virtual machines, the p99 was still **2.1 s** cold and **1.0 s** warm, and the median 630 and 243 ms. Nearly all of the slowest jobs
began in the first two seconds. Their time was spread over every step that passes through a leader. That run came before the changes below.

## A release: the first two seconds

| | Everyday p99 over bound, ms | Median |
|---|---|---|
| `farm` scaled to 120 nodes, on twelve four-core virtual machines: cold, warm | 653, 299 | 113, 102 |
| `thousand` on the ten machines: cold, warm | 537, 563 | 106, 110 |

In the cold runs the slowest jobs began in the build's first seconds, when every slot fetches at once, and fetching was the largest part of their time. Nothing was changed for that.

Later runs of `farm`, scaled to 100 nodes on ten four-core machines, had a p99 of **461** ms cold, and 180, **254** and 157 ms warm. Without hints, the cold p99 was **924** ms. That job began 1.5 s into
the build and spent 484 ms fetching, while the build's first tasks waited 970 ms each. Those runs have only about 30 everyday jobs, so their p99 is the slowest one.

## Small jobs: round trips, the leader's thread, and the reuse store

A job of five empty tasks makes about twelve round trips in a row. These machines' round trips took 2 ms when idle, and a median of 5 ms under this load. So 50 ms is out of their reach.

    bench/soak.py --cluster PLAN --seconds 16     # 8,300 tasks a second, on 1,000 nodes and the ten machines

| | Median, ms | p99 |
|---|---|---|
| Before | 203 | 375 |
| One small batch on its way through Raft at a time, not 64 | 207 | 411 |
| Two | 260 | 1,282 |
| Claims of keys on the bulk lane (one constant; not kept) | 422 | 820 |
| A leader's connections past the first 256 on two more threads | 153, and 690 in a later run | 527 |
| **That, and two small batches** | 134 | 352 |

In the last row the p99 was 180 to 244 ms after the first tenth. The limit on batches alone shows no gain in latency. It was kept because in the last two rows' runs it cut the busier followers' threads from as much
as 51% to 35%, which is weak evidence. **The leaders' threads were still saturated in every row**, and no profile of one was caught on these machines. On one machine about half of such a thread's time is in the kernel.
These machines were slower than those of the [earlier run](overload.md#stalls-at-each-snapshot), with up to a quarter of their time stolen, and its commit was not run on them. So whether Kiln got better or worse since then is not known.

In the worse runs, the time that jobs spent being looked up grew steadily. A host of the reuse store took one write at a time, with two hops between threads for each.
Once it fell behind, lookups would queue behind those writes on their connections. It now writes all that are queued in one turn. That was measured only on 16 nodes of one machine, at a load
average of 700 to 900: the median went from 1,533 and 924 ms to 236 and 148, and the p99 from 2,715 and 2,943 to 510 and 828.

Also changed, and not measured apart: a lookup that is expected to miss asks all hosts at once, which saves two round trips a job; and collection decodes sealed jobs on another thread.

On the shared 32-core machine, beside other people's builds (a load average of 30 to 170), 1,000 nodes ran for 100 s with all of these changes. All 166,000 answers were right. The median was 132 ms and
**the p99 3,061**, or 232 to 3,632 by tenths. The slowest jobs all came between 33 and 39 s, and spent half their time queueing. What held them up then was not found. There was no election.

**Suspects that were cleared.** `Leader::progress` decodes no job. Taking a snapshot held a replica's thread for 4 ms at most, though no run here was long enough for a large one.

### Ten minutes, on four-core machines

`bench/soak.py --cluster PLAN --seconds 600` ran once, with 1,000 nodes and four shards on ten four-core virtual machines. That is half the processors of the runs above, **and they could not keep up**.

| Jobs right | Refused as overloaded | Wrong or failed | Median, s | p99, s | Processor time for a task, ms |
|---|---|---|---|---|---|
| 812,902 | **183,098** | 0 | **7.3** | **49.6** | 2.1 |

The cluster finished about 6,700 tasks a second, and was behind from the first minute. Ten jobs at the 99th percentile spent 46 s of their time outside the ledger: before it had them, or after they had ended.

**The bottleneck is the leaders' threads, and their machines.** In one sample, the leaders' four machines were 91 to 95% busy, counting 11 to 16% that was stolen, and the other six 37 to 67%.
Three leaders' threads used about 85% of a core each, and the fourth 55%. The virtual network took about another core on each of those machines. A 3 s profile of one such thread was flat: 29% in the kernel,
7% in lookups in persistent B-trees, and no other function of Kiln's over 3%.

Overload also made leaders declare healthy nodes lost. Three shards did so 11 to 18 times each, nearly always to the node of a leader, whose own session shares that thread. The fourth did so 860 times,
and had a new leader after eight minutes. Why that shard fared worse was not traced.

**Not run:** ten minutes on eight-core machines, with more shards, or on one quiet machine.

## `box`: a cold build's first half second

Its everyday p99 was 274, 108 and 243 ms, against 77, 64 and 163 at `d42fcdc`. The slowest jobs are the few that arrive while the build spawns its 20,000 tasks.
These runs had `box`'s eight nodes on eight shared cores, sleeping tasks, and 200 everyday tasks a second. The build was cancelled after 1.8 s, and answers were not checked.

| The slowest everyday job over its bound, ms; seeds 1 and 2 | `d42fcdc` | `fee7277` |
|---|---|---|
| On a new cluster | 164, 219 | 408, 468 |
| With the module already compiled | 235, 218 | 406, 369 |
| That, and `--no-cache` | | 160, 184 |

**So the cause is the lookups for reuse,** which all 20,000 spawns make at once. They load the stores' threads and the leader's, and a small job's time grows at each of its steps.
Allowing a user one batch of lookups on a node, in place of six, gave 428, 355 and 309 ms against 403, 542 and 385, and made the slow spell longer in one run. It was not kept, and **this is not fixed.**
Putting off the lookups of tasks that are far down a backlog was not built.
