# Speed on one machine

The `box` profile is 8 nodes of 3 slots on one 32-core virtual machine. The final figures are in
[performance](../docs/performance.md), and the first in [baseline](baseline.md). Times here are from a
quiet machine, and are single runs unless several are given. Figures marked *busy* come from a machine with
a load average of 50 to 100, where only counts and ratios mean anything.

`bench/run.py --threads` found most of this. For each kind of thread it gives the seconds run, the seconds
kept waiting for a core, and how many *turns* on a core it took.

## An empty task was mostly wake-ups

**How it showed.** `perf` on `tiny` had no hot function. Its top entries were the kernel's own
`finish_task_switch` and the unlock in its wake-up path. An attempt went from the control thread to the bulk
runtime, to a guest thread and back, and a slot that it freed went through the bulk runtime again. Each of
its results then left in a frame of its own.

**What changed.**
- An attempt lives on the guests' threads from asking for a slot to its report. It visits the bulk runtime
  only if it has something to fetch or to store.
- A guest that ends leaves the next one for its own thread, so a slot changes hands with no wake-up.
- A node may send 6 frames at once, but in the long run one every 0.5 ms. Holding acts until the last are
  applied, as TCP does, was considered and not built: a parent's second child would wait a whole commit.

| `tiny`, *busy*, two runs each | Before | After |
|---|---|---|
| Turns of the bulk threads | 44,470, 44,213 | 188, under 50 ms of work |
| Turns of the guests' threads | 23,255, 23,985 | 9,391, 8,271 |
| Turns of the control threads | 21,869, 20,258 | 7,322, 7,218 |
| The nodes' processor time | 7.4, 7.3 s | 5.0, 4.9 s |

Quiet, `tiny` on a fresh cluster went from 1.30 s to 0.68 s, and takes 0.48 to 0.53 s once the module is
compiled. An earlier change has a part in that: a node no longer tells every shard of every free slot. The
three changes above were measured together, so their shares are not known. What is left is two thirds in
the guests' threads: 165 µs a task.

## A step of `chain` is three commits

A child that may be reused is spawned, looked up in another shard, assigned, and finished, and all but the
look-up are commits. After each, openraft sent both followers an append with no entries, only to say that
the last had committed, and each answered. That notice now waits 10 ms for a real append, which replaces it.
With the changes above, a step went from 2.74 and 3.02 ms to 2.43 and 2.34 ms.

What was left was the three commits, at about 0.6 ms each with two overlapping, on replicas that share one
disk. Two designs were then built. Each figure is a warm run, in ms a step, and all are from one quiet machine.

| | `chain` | `chain --apart` | Processor time a step |
|---|---|---|---|
| Before | 2.33, 2.43, 2.49 | 2.59, 2.41, 2.29 | 3.5 to 3.9 ms |
| **The spawn waits for its look-up** | 2.22, 2.25, 2.20 | 2.43, 2.32, 2.19 | 2.9 to 3.3 ms |
| And no limit on a node's frames | 2.02, 2.09, 2.09 | 2.21, 2.07, 2.07 | 2.6 to 3.0 ms |
| The spawn waits, and the child starts before it commits (`9d3cafb`) | 1.69, 1.65, 1.69 | 1.62, 1.53, 1.65 | 2.7 to 2.9 ms |

- *Holding the spawn* lets it share one fsync with its assignment. It was once rejected for holding up every other
  job, but it need not: it is done only on an idle log, and any other proposal ends it.
- The limit on frames was meant for floods, yet a chain reached it. It is now one every 0.3 ms. One later run, at
  `e6cacc9` on another machine, took 2.81 ms a step and 3.5 ms of processor time. Why is not known.
- *The early start* is the fastest, and **was taken out again**. Cancels are safe, since the log is idle when it is
  done. But if the leader falls before the commit, the next may give the same attempt's number to another node, and
  would then accept the first node's result under it. A cure needs numbers that name their reign, which changes what
  every trace and checker means by an attempt. That is too much for half a millisecond a step.

## Slots stood idle in `release`

**How it showed.** The baseline took 4 s longer than the free farm, or 4.4 ms of slot time a task. The first
guess was the work that a slot's holder does besides its burn: instantiating, verifying chunks, and hashing
in WebAssembly. That guess was mostly wrong. With `--compute sleep` the guests' threads ran for only 1.9 ms
a task (*busy*), spread over many functions, so the rest had to be slots with nothing to run. A node queued
as many attempts as it gets through in 25 ms, which is 2, and those two included attempts that were still
fetching and parents that had just woken.

**What changed.** A node measures how long its acts take to reach the ledger, and how long its attempts take
to fetch their inputs, and queues for 25 ms plus twice those (`worker/slots/queue_depth.rs`). A larger constant would do
on this machine, but not with a slow disk or a real network, and it would leave long tasks queued behind
others while nodes stand idle. An attempt is handed back once it has queued for four times that horizon.

With the same seed, `release` went from 1.136x to 1.088x cold, and is 1.083x warm. Of the 762 slot-seconds
in that cold run, the guests' threads ran for 729 and waited for a core for 19, so at most 2% of slot time is
now idle, the build's tail included. The free farm has 701.

## The everyday p99 was the first half second

**How it showed.** After the changes above the p99 was 256 and 308 ms, over its limit. The guess was
snapshots, which were encoded on the thread that keeps leases, and they were moved off it: the state is
copied, with jobs shared until they change, and encoded elsewhere. The copy takes 0 to 22 ms where encoding
takes 30 to 520 ms. That was worth having, but **the guess was wrong**: the p99 was then 172 and 347 ms.
Listing the ten worst jobs showed that all had arrived in the first 550 ms, while the median was 25 ms. In
that time some 200 parents spawn 20,000 children, and every other job queued behind them in the leaders.

**What changed.** A node lets only 192 KiB of one job's acts be on their way to the ledger, and a parent
earns more as it spawns, so that one very wide parent is not held back. The p99 became 45 to 100 ms in six
runs, and `release` 1.06x to 1.08x.

The first version gave up the parent's slot while it waited. It was dropped before it was committed, on
reasoning and not on figures: the parent's own long children could take its slot, and the rest would then
not be spawned while other nodes stood idle. A parent now keeps its slot for up to 250 ms, and can be
preempted meanwhile.

The same reasoning showed an older hole: a parent that woke behind endless children of its own never ran
again. It now takes a slot from its own job after 250 ms. A test of `child_flood` had hung once on a very
busy machine; this may be why, but 60 tries did not repeat it. A parent that *restarts* is
[sent to a node where its job computes](ledger.md#a-parent-behind-its-own-children).

## Every guest remapped its memory

`perf` showed the guests' threads in `smp_call_function_many_cond`. Rust's allocator grows memory at its
first allocation, and the pool shrinks it again: two `mprotect` calls a task, each of which interrupts other
cores. Linking with an initial heap alone changed nothing, because the standard library's allocator does not
use it. With a later version of that allocator in the SDK, three runs of `tiny` made 17,343 calls instead of
137,305, and the guests' threads ran for 1.3 s a run instead of 1.8 (*busy*).

## A slow node

With one node stopped for 18 ms in every 20, a build is no slower than without that node, since a node's
queue follows its own pace. If the node leads a shard, it took 40.5 s with waits counted up to 60 ms and
39.1 s with up to 150 ms, against 35.3 s on seven nodes: one run each, and other changes lay between them.
Such a leader now hands its shard over: see [leaders](leaders.md).
