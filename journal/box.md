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

What is left is the three commits, at about 0.6 ms each with two overlapping, on replicas that share one
disk. Two designs were thought through and not built.
- *Starting a child before its assignment commits* would take one commit off the path. But a cancel could
  then be acknowledged while an attempt that the ledger never heard of is on its way to a node, and a new
  leader could give the same attempt's number to another node. Both promises would need a second mechanism.
- *Holding the spawn until the look-up answers* would merge two commits, and save perhaps 0.2 ms. It would
  hold up every other job in the shard meanwhile.

## Slots stood idle in `release`

**How it showed.** The baseline took 4 s longer than the free farm, or 4.4 ms of slot time a task. The first
guess was the work that a slot's holder does besides its burn: instantiating, verifying chunks, and hashing
in WebAssembly. That guess was mostly wrong. With `--compute sleep` the guests' threads ran for only 1.9 ms
a task (*busy*), spread over many functions, so the rest had to be slots with nothing to run. A node queued
as many attempts as it gets through in 25 ms, which is 2, and those two included attempts that were still
fetching and parents that had just woken.

**What changed.** A node measures how long its acts take to reach the ledger, and how long its attempts take
to fetch their inputs, and queues for 25 ms plus twice those (`worker/pace.rs`). A larger constant would do
on this machine, but not with a slow disk or a real network, and it would leave long tasks queued behind
others while nodes stand idle. An attempt is handed back once it has queued for four times that horizon.

With the same seed, `release` went from 1.136x to 1.088x cold, and is 1.083x warm. Of the 762 slot-seconds
in that cold run, the guests' threads ran for 729 and waited for a core for 19, so at most 2% of slot time is
now idle, the build's tail included. The free farm has 701.
