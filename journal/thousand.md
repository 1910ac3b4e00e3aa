# The release build on 1,000 nodes

`release` on the `thousand` profile: 1,000 nodes of 6 slots, `--compute sleep`, four shards. The free
farm takes about 37 s, of which 31 s is the longest task. So the targets (1.25x cold, 1.10x warm) leave
9 s and 3.7 s for everything that Kiln does. Every run below passed `check.py`, but for the counts
of wake-ups, whose answers were not checked.

## How it went, and what breaks first

It ran at the first try, and **what breaks first is the processor of the one machine**. The ledger,
placement and leases keep up. The same 1,000 nodes, spread over 16 machines, meet the targets for the
release itself, though not for everyday jobs.

| Where | Version | Cold | Warm | Nodes' processor time, cold |
|---|---|---|---|---|
| One machine, shared and overloaded | baseline with reuse (`b46c24f`) | 2.32x | 1.86x | 1,185 s |
| The same | fewer reports of load (`eda9397`) | 1.70x | | 958 s |
| The same | fewer connections (`81d0b46`) | 1.66x, 1.77x | | 765 s, 802 s |
| One quiet 32-core machine | `08383ee` | 1.51x, 1.59x, 1.66x | 1.23x, 1.35x, 1.58x | 642 to 844 s |
| The same | `699da7b` | 1.33x, 1.38x, 1.51x | 1.14x, 1.20x, 1.25x | 633 to 667 s |
| The same, in turn with that | the baseline | 1.65x, 1.75x, 1.83x | | 994 to 1,132 s |
| 16 eight-core virtual machines, 63 nodes each | `cb655e7` | 1.11x, 1.07x | 1.07x | 377 s, 312 s |

The first three rows were taken beside other work, so only their processor times mean much. The latest
figures are in `docs/performance.md`.

The farm is full for the first 9 s, and nearly all of Kiln's work falls in them. 32 cores give 290 s
in that time. Kiln needs 310 to 380 s even when nothing is overloaded, and twice that once it is:
slow calls are pinged, hedged and dialled again. So slots wait for their inputs, and everyday jobs wait
with them, for 10 to 34 s at the 99th percentile.

There is no one hot spot. On a sample of 40 nodes, one task cost 87 socket writes, 6 new connections,
180 context switches and 300 page faults. Its nine small reads come from nine packs, each takes a call
for a Merkle node and another for a chunk, and a 32 KiB chunk is fetched for a 5 KB header. In all,
10 GB moves for 2.8 GB that tasks read. Three fifths of the time is on the store's threads, and
over a third of that in the kernel.

## What was tried

1. **Reports of load.** Every change of a node's load went to all four leaders. Now it goes at once only
   to a leader that has a backlog or has just sent work, and otherwise rides on a renewal. Renewals
   share one beat, and halve for a shard that has no use for the node. 1,000 idle nodes went from 2.7
   cores to 1.3 (2 MB each by proportional set size; the largest, a leader, 40 MB).
2. **Connections.** A snapshot's packs were scattered over every node, and a busy holder pointed
   readers to random peers. That tends to a full mesh, and elliptic-curve arithmetic for handshakes
   was 12% of all samples. Packs are now scattered over a few dozen nodes a gigabyte, and small reads
   are served directly: 7%. The cost is a busier holder (about 240 MB, from 83), and `hot` needed 48
   such nodes rather than 32.
3. **Priorities.** Under overload one leader declared all 1,000 nodes silent. Each local node had a
   session of its own, Linux shares processors between sessions first, and so lowering the guests'
   priority did nothing for *another* node's leader. Nodes now share a session, and the store's threads
   rank below the control thread.
4. **Wake-ups.** On 100 nodes and 2,000 tasks, two runs each:

   | | Context switches | Processor time |
   |---|---|---|
   | Before | 306,000 and 337,000 | 44 s and 46 s |
   | Connections tick together; small chunks are cached without another thread (kept) | 270,000 and 271,000 | 43 s and 42 s |
   | And one thread for the store, not two (not kept) | 217,000 and 232,000 | 40 s and 41 s |

   The last gains 5%, and would halve what a holder can serve. It was one constant, so there is no commit.

A wrong guess: that handshakes were most of the cost. Cutting them gained a fifth, not the 2.5 times
that is needed.

## The second pass

**Reads.** [Excerpts](excerpts.md) halved the processor time and the bytes, and brought the release to 1.19 to 1.25x cold and
1.06 to 1.13x warm. Everyday jobs' p99 was still 8 to 12 s cold, and 2.8 to 6.5 s warm, though in the warm runs threads
hardly waited for a processor. So something was serial.

**The leader's round.** Timing every step that took over 150 ms showed acts taking up to 6.5 s to be applied, and only some
everyday jobs suffering. The first pass was wrong to say that the ledger keeps up. The leader's actor took 64 errands and
then yielded, and its next turn came only after every ready connection had had one, each leaving an errand. With more than
64 busy nodes, it fell further behind each round. No run with few nodes could show this. It now takes all that has come.

In the same commit, a node reports its load by itself only if the leader would otherwise place tasks differently, and its
timers share one beat. Together, one run: 1.09x cold and 1.04x warm, with an everyday p99 of 3.5 s and 1.4 s. What is left of
the cold p99 is the first three seconds, in which 1,000 nodes all dial the three holders of a snapshot's top.

**Crowding.** That first burst is some 100 s of processor time that cannot be avoided. Left to the kernel, all 6,000 attempts
share the cores and are ready together, at the end, and an everyday job takes as long as they do. So a node now holds back a
large job's new attempts while its machine has over three runnable threads a core (`node/attempt/throttle.rs`), as `make -l` does. The
store's threads and the guests also rank five steps lower against control threads. Three seeds, each without and then with:

| | Cold | Everyday p99, s | Warm | Everyday p99, s |
|---|---|---|---|---|
| Without | 1.50, 1.11, 1.17 | 20.9, 5.8, 6.1 | 0.97, 0.96, 0.92 | 3.1, 3.0, 2.1 |
| **With** | 1.24, 1.15, 1.16 | 3.3, 0.87, 1.2 | 0.92, 0.94, 0.96 | 0.59, 1.8, 1.2 |

The first seed ran on a contended host, and its run without was the machine's first. The version without is the parent of
the commit that added the file.

- The first try let every node wait 3 s at most. All gave up together, and the stampede was as bad as the burst. Each now picks
  a limit between 4 and 10 s.
- **The cost** is on a machine that someone else crowds. There a large job starts up to 10 s late, and then loses up to 5%.
  The one such run took 1.32x at a load of 116; one without took 1.17x at a load of 35, so they do not compare.
- Pacing at the leader was rejected on paper. A fixed ramp would cost every real farm a second or more, and one that follows
  latency cannot tell a crowded machine from large inputs.

| Also tried | Result | Kept |
|---|---|---|
| Thin link-time optimisation | 89, 93, 90, 94 s of processor time in the [model](excerpts.md); 89 and 90 without | No |
| That, and a binary at a fixed address, so that nodes share its tables | 84, 78, 87, 89 s: about 8% less | No. It gives up address randomisation in the process that hosts guests. |
| mimalloc keeps freed memory for 20 s | One run, on another machine: no sign of a gain | No |
| One thread for the store | One run: the cold p99 was 9.1 s, against 2.8 and 5.7 s. Hot holders need two. | No |

These were flags or constants, so they have no commits. Not tried: resuming TLS sessions across nodes, which would let one
node forge any user's ticket.

## The third pass

**What a task costs.** Counting calls in the model gave, for each task: 3.8 for excerpts, 3.2 for other records, one to keep
its result, 1.3 to the catalog, and 3 new connections. No one kind is a third of the whole. But a profile with call stacks
of all 1,000 nodes, on a contended host, showed what the flat one had hidden. 12% of the samples were the interrupts with which
a waking thread throws a running one off its processor, and 10% were `madvise` waiting for the other processors.

The trials used `release` with its tasks cut to 5 s and its everyday jobs to the first 12, so that the time is not hidden by
the longest task. The free farm then takes 11.6 s. Three seeds, with the variants in turn on a quiet machine. Each row adds to
the last one in bold.

| | Processor time, s | Release, s | Everyday p99, s |
|---|---|---|---|
| **Before** (`640d299`) | 313, 328, 329 | 17.0, 18.1, 18.6 | 0.71, 0.95, 0.87 |
| **mimalloc never gives memory back** | 334, 323, 315 | 18.1, 17.9, 17.3 | 0.63, 0.54, 0.56 |
| **Guests and the store wake without preempting; no epochs for a guest that is not running** | 295, 300, 310 | 17.0, 17.3, 17.4 | 0.39, 0.36, 0.59 |
| One thread for the store | 280, 297, 297 | 15.6, 17.7, 17.3 | 0.72, 1.6, 3.5 |
| **Calls go out behind the hello; a connection's tick is called off** | 293, 307, 303 | 16.9, 17.2, 16.9 | 0.42, 0.60, 0.58 |
| **AWS-LC in place of ring** | 294, 288, 292 | 16.6, 16.6, 16.8 | 0.63, 0.65, 0.54 |
| **The control thread too wakes without preempting** | 287, 287, 297 | 16.1, 16.7, 16.6 | 0.18, 0.47, 0.30 |

Together that is a tenth of the processor time, and no single step is clearly outside the noise. All the rows in bold were kept
but mimalloc's, whose gain is the least sure, and which would leave every node at its peak size for good.

- **A wrong guess:** that a thread which cannot preempt would be slower on a real farm, where guests fill every core. On
  `box` squeezed into 24 cores, 5,000 tasks took 1.30, 1.34 and 1.28x with only the guests under `SCHED_BATCH`, and 1.26,
  1.28 and 1.24x with every thread. Everyday p99 was 110, 193 and 111 ms, against 138, 116 and 130.
- **AWS-LC's cost** is three minutes of processor time in a fresh build. As it comes, it also spends 36 ms of every command
  on timing the processor for entropy, so `.cargo/config.toml` turns that off.
- The hello's change cut the store's wake-ups by 9%, and saves a round trip on a real network, but no processor time that shows.
- **Crowding at eight runnable threads a core, not three.** The machine is still a fifth idle in the first seconds, and this
  fills it. The release took 16.9, 17.4 and 16.3 s against 17.2, 17.9 and 17.5. But everyday p99 went from 0.29, 0.40 and
  0.41 s to 1.5, 2.5 and 1.9. Not kept. It is one constant, so there is no commit.

Weighed and not built, for the connection that a parent opens to each child's node, which is a third or more of them all:

| Design | Against |
|---|---|
| A result's second copy goes to the parent's node | The same connection, opened sooner. A wide parent's disk would take everything. |
| It goes to where the child's row meets the parent's column, in a grid of nodes | 62 connections a node, where this build needs 20. It would pay only from about 60,000 tasks. |
| Siblings run one after another on few nodes | Every parent's own work is left to the end, which cost `box` 5% when [order](order.md) did it by accident. |

## The other runs, on the 16 machines

One run each, at `cb655e7`, with 6,048 slots. These machines' network is slower than a real one, and uses
their processors.

| Run | Result | Target |
|---|---|---|
| `--tasks 100000`, data cached | 1.04x; everyday p99 1.3 s | 1.10x; 1 s |
| `--background-per-s 2000`, data cached | **1.39x**; everyday p99 1.1 s | 1.10x; 1 s |
| A machine with 63 nodes and a leader cut off for 30 s | 41.7 s, against 39.9 s cold with no fault; everyday p99 4.0 s | adds 10 s at most |
| `cancel`, 19,290 attempts | acknowledged in 97 ms | 500 ms |
| 8,300 empty tasks a second in jobs of five, for 20 s | p99 of a whole job 72 ms | 100 ms, for 10 minutes |
| `tiny` | 1.3 s | |

In the three plain runs the everyday p99 was 1.0 to 2.3 s, and the median 40 ms. The nodes' traces show
that the release's first 6,000 tasks take one to two seconds to get their inputs, and the likely cause
is that everyday jobs that come then fetch from the same holders.

**The busy farm's miss was a choice.** Everyday jobs take about 4,300 of the slots for 20 s. The free
farm serves the release first, because it came first, and lets them wait. Kiln serves them first, so the
release's last tasks start after 20 s, and one of those may take 30 s. Meeting both targets needs the
longest tasks to start first, which they now do: see [order](order.md).

## Shards

`bench/table.py shards one-job`: 200,000 empty tasks on 24 nodes of one slot, on one quiet machine. One run each.

| Shards | 1 | 2 | 4 | 8 | 1, and all in one job |
|---|---|---|---|---|---|
| Thousand tasks a second, in 400 jobs | 17 | 24 | 43 | 66 | 31 |

Those tasks travel in large batches, and the leader's profile is flat: no function of Kiln's has over 3%. Small jobs
that arrive one by one do not batch. At 4,150 tasks a second for each shard, on 100 nodes, a leader's thread was full, and
half of its time was in the kernel, sending frames and waking their readers. So a node is no longer told at once that a
*result* is in the ledger. That rides with its next order, unless the shard has a backlog.

## On paper: 10,000 nodes

An earlier estimate took one shard for every 250 nodes. The default stops at 16, so sessions grow as the square only up
to 4,000 nodes, and there would be 160,000. Leaders no longer each call every other ([leaders](leaders.md)).

1. **A leader's one thread, on renewals.** With 1,000 idle nodes each leader uses 0.11 cores, and a node with work
   renews twice as often. Every node has a session with every shard, so adding shards does not divide this. It fills
   the thread at about 4,500 busy nodes, or 9,000 idle ones. Nodes would have to serve a few shards each, or renew through a relay.
2. **An election, or a handover.** The new leader takes 10,000 handshakes, about 7 s of processor time, and gives
   nodes 2 s to reconnect. It would restart healthy work. That begins at about 3,000 nodes.
3. **One job** is limited to one leader. 60,000 slots of 2.6-second tasks need 23,000 tasks a second. A leader manages
   31,000 in large batches, but on that many nodes each task has frames of its own, and it would manage under 10,000.
4. **Many jobs** are not a limit. The same 23,000 a second is 1,400 for each of 16 shards.
