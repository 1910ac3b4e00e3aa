# What a small task costs

**Problem.** A small task takes about 2.5 ms of processor time, and everyday jobs on `box` wait about 300 ms while a release spawns.
**Only the last section has anything that is in the product.** For the others, the commit "Try six ways to make small tasks cheaper, each behind a switch" has the code, and `bench/try.sh` to run it. The next one removes it.

## A job's window does not bound its spawns

This was read, and not traced. A parent checks the window before it queues a child, but the child counts only once it has been looked up and enters the outbox.
So 200 parents of 100 children can all pass an empty window. `GATE` checks it again as each child enters.

## On a busy machine

The load was 50 to 95 on 32 cores. Each row is one run of `bench/soak.py --seconds 4 --tasks-per-s 2000 --nodes 24 --shards 4`. Every answer was right.

| Switch | What it does | µs a task | Control threads' turns | Disk threads' turns | Median, ms |
|---|---|---|---|---|---|
| None, first and last | | 2,744; 2,820 | 33,093; 39,296 | 54,005; 62,520 | 155; 124 |
| `QUORUM=1` | A lookup that expects a miss asks a quorum of hosts, and not all | 2,601 | 31,753 | 51,360 | 184 |
| `PACE=1` | A leader of many small jobs has one round a millisecond | 2,410 | 25,774 | 38,099 | 207 |
| `PACE=1500` | Or one every two or three | 2,032 | 19,070 | 24,558 | 342 |
| `BULK=1` | A small node has one bulk thread | 2,432 | 26,620 | 41,256 | 317 |

Each cheaper row is also slower, and a cluster that is merely starved batches more too. So these show no gain. With `BULK=1`, a step of `chain` took 6.7 turns of the bulk threads in place of 11.3.

`GATE`, a window of 16 KiB (`WINDOW=16`) and searches of 64 tasks (`SEARCH=64`) were run on a release's first three seconds, with small objects. Noise hid any effect:
the everyday p99 was 1,044 to 2,579 ms with none of them, and 462 to 2,912 with one or two. Six of seven runs with the real objects gave no result and one took four minutes; a run by hand then found the disk full.

## The slower `chain` of c72b342

It was not reproduced: 2.23 and 2.34 ms a step, against 2.90 and 6.82 at b2310fb, at a load of 40. Two counts did differ, and are leads.
The disk threads take 23.7 turns a step where they took 19.8. And in `tiny` the guests' threads ran for 2.3 and 2.4 s, where they ran for 1.3 and 1.4.

## On a quiet machine

Each row is one run of `bench/soak.py --seconds 6 --tasks-per-s 12000 --nodes 8 --slots 4 --shards 4` on 32 cores, with all the changes on but one. Every answer was right.
The commit "Try credit for spawns and seven ways to make small jobs cheaper" has the switches. The limit is about 130 µs a task. A difference under 5% may be noise.

| Left out | µs a task | Median, ms | p99, ms | Kept |
|---|---|---|---|---|
| All | 1,641 | 41 | 449 | |
| None | 1,207 | 75 | 134 | |
| A leader of many small jobs leaves a millisecond between rounds | 1,344 | 57 | 985 | From 250 jobs a second on a shard, where the trial had 50 |
| A node remembers that a kind of job has no profile | 1,343 | 82 | 328 | Yes |
| A guest is not preempted in its first 2 ms | 1,261 | 78 | 193 | Yes |
| A busy user's history is written every 400 ms | 1,249 | 75 | 112 | Yes |
| The heaviest job is not sought at every change of slots | 1,237 | 76 | 122 | Yes |
| Lookups and claims gather for twice as long | 1,366 | 62 | 115 | No: it costs latency |
| Only the top of a guest's stack is measured | 1,183 | 73 | 108 | No: it gains nothing |

What was kept was then run on a contended host. At 20,000 tasks a second the p99 was 298 ms and a task took 1,063 µs: 415 on guests' threads, 241 on control threads, 171 on bulk threads and 134 on sessions'.
No one function takes over 5% of it. Over 150 s at 10,000 a second, each tenth's p99 was 252 to 489 ms, with no trend. The largest node held about 440 MB until the last 45 s, and then grew to 770. That is unexplained, and ten minutes have not been run.

**[Credit for spawns](spawn-credit.md)** was in the same trial, and is not kept. A job's credit on each node doubles while the log answers promptly, and otherwise halves.
Beside a job of a million tasks the small jobs' p99 was 367 ms, against 927 on another machine without any of the trial. But that job took 64 s against 54, and `tiny` 0.95 s against 0.82.
Its own test also shows that 30 nodes which begin together mistake their queue for the shortest round trip.

## Checked independently

The five savings were read. They change only hints, pacing and reports of load, and a guest's lease is still checked during its grace.
At f1f9ceeb, `bench/soak.py` offered 800 jobs a second to three nodes with two shards on a busy machine, while one node was killed and restarted. All 9,600 answers were right, and the slowest took 17 s.
