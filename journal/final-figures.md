# The final code on one machine

**Problem.** The figures came from [a dozen commits](figures-at-de893528.md) and as many hosts, so no two could be compared. These runs put the commits in turn on one machine.

Each section had a fresh virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else, and release builds. Its host had other tenants.
*Host wait* is how long its processors, all together, waited for the host's. Each command started a fresh cluster, every answer was right, and every run is shown.

## Had everyday jobs become slower?

Their p99 on `thousand` [had been 1.2 to 2.1 s](siblings.md#measured), against 0.5 s for 91f6ce3 on another host. The suspects were eight shards by default, new thread priorities, backpressure and
[the workers' canaries](half-working.md#workers). The first was ruled out by reading: `kiln cluster up` gives 1,000 nodes four shards.

`bench/run.py release --profile thousand --why`, with seeds 70811 to 70814, in turn. *New* is de893528 with the changes of b715f797 and bc9863f1, and a switch for each of the last two rows.

| | Everyday p99, ms | Median, ms | Against the bound | Processor time for a task, ms |
|---|---|---|---|---|
| 91f6ce3 | 3,673, 367, 406, 775 | 224, 75, 37, 169 | 1.354, 1.268, 1.217, 1.328 | 25.2, 19.8, 18.1, 20.9 |
| New | 418, 391, 697, 352 | 55, 65, 65, 57 | 1.095, 1.175, 1.183, 1.144 | 18.8, 18.9, 19.7, 19.4 |
| With no canaries from workers | 465, 369, 489 | 110, 57, 67 | 1.141, 1.112, 1.208 | 20.3, 19.0, 19.7 |
| With the old priorities | 627, 451, 424 | 70, 53, 66 | 1.167, 1.166, 1.178 | 20.2, 19.2, 19.2 |

**No regression showed,** and neither switch mattered. de893528 itself was not timed, so what the fix to backpressure gains is not known.
The slow runs did come back in the next section, for b2310fb too, whenever the host was busier. So the host is the likely cause, but that is not proven.

## The main job

At 15b0a1e1, with seeds 81001 to 81003, in turn. Host wait was 6 s during the first four runs, and then 57 to 123 s in each four minutes.

| `bench/run.py release commit` | f233a9c | b2310fb | 15b0a1e1 |
|---|---|---|---|
| `release`, s | 33.27, 33.55, 34.51 | 32.55, 33.29, 34.70 | 33.11, 34.76, 33.36 |
| Against the bound | 1.182, 1.220, 1.238 | 1.156, 1.211, 1.245 | 1.176, 1.265, 1.197 |
| Against the free farm | 1.109, 1.150, 1.165 | 1.085, 1.142, 1.172 | 1.104, 1.192, 1.127 |
| Everyday median, ms | 25, 27, 33 | 40, 59, 71 | 44, 76, 51 |
| Everyday p99, ms | 153, 84, 111 | 206, 182, 190 | 216, 264, 355 |
| Processor time for a task, with its compute, ms | 39.1, 38.6, 39.9 | 39.8, 39.7, 41.1 | 40.8, 40.9, 40.7 |
| Moved, GB | 3.6, 3.5, 3.5 | 2.9, 2.8, 2.8 | 2.9, 2.8, 2.8 |
| `commit`, s, with exactly the 443, 776 and 426 attempts that it needs | | 1.40, 2.03, 1.74 | 1.50, 2.33, 1.52 |

The everyday p99 is worse than b2310fb's in all three pairs. Why was not traced.

| `bench/run.py release --profile thousand` | f233a9c | b2310fb | 15b0a1e1 |
|---|---|---|---|
| Seconds | 61.05 | 45.17, 40.35, 46.12 | 37.22, 40.93, 39.97 |
| Against the bound | 1.943 | 1.437, 1.217, 1.391 | 1.184, 1.235, 1.206 |
| Against the free farm | 1.642 | 1.215, 1.063, 1.193 | 1.001, 1.079, 1.034 |
| Everyday median, ms | 8,678 | 202, 81, 150 | 55, 189, 148 |
| Everyday p99, ms | 26,347 | 1,287, 443, 1,065 | 363, 1,420, 1,539 |
| Processor time for a task, ms | 45.5 | 22.8, 19.8, 22.0 | 18.8, 20.8, 22.6 |
| Moved, GB | 10.0 | 5.2, 5.2, 5.1 | 5.4, 5.4, 5.2 |
| The critical task queued; fetched, s | | | 4.3, 4.9, 3.7; 1.0, 2.7, 2.2 |

By `kiln why`, the slowest everyday jobs waited for these milliseconds:

| Seed | They arrived at | Outside the ledger | Queueing | Fetching | Storing | Other |
|---|---|---|---|---|---|---|
| 81001 | 0.1 to 0.7 s, mostly | 159 | 64 | 84 | 34 | 50 |
| 81002 | 6 to 11 s | 440 | 151 | 59 | 366 | 425 |
| 81003 | 5 to 12 s | 717 | 236 | 74 | 87 | 441 |

There was time for only one run of each of these, with seed 81001, and none of b2310fb:

- `rush --profile thousand --tasks 2500 --nodes 250 --shards 4`: 1.051x the free farm, 1.012 attempts a task, and 1.114 from the slowest release to the median. The last task took 30 s, and had queued for 37.
  The everyday p99 was 226 ms, and four fifths of the slowest jobs' wait was queueing.
- `sources --threads`: 40.98 s, or 1.651x the bound. Guests' threads ran for 831 s, where the workload computes for about 596, and waited 113 s for a core. Bulk threads ran for 82 s, and control threads for 38.

## Ninja, small jobs and Ray

At 34e0cc60, whose product is d39fd43a's.

**GLib,** from Debian 12's sources, on three nodes: `bench/ninja_project.py --edit gio/gio-tool-cat.c --configure 'meson setup "$BUILD"'`, with the usual rows and then `cold:ccache empty:ccache`.
None of its 1,430 files differed from Ninja's, cold or after the edits. `PYTHONPATH` was unset, and there was no warning that a step ran on the client.

| Seconds, and then the machine's processor time | Kiln | Its steps that ran | Ninja | With ccache |
|---|---|---|---|---|
| Cold | 25.84; 524 | 1,421 | 18.65; 478 | 18.81; 473 |
| Nothing changed | 0.06, 0.06, 0.06 | 0 | 0.05, 0.06, 0.04 | |
| One source edited | 2.05, 2.00, 1.97; 7.7 | 12 | 0.42, 0.38, 0.42; 0.4 | |
| An empty folder | 2.74; 11 | 2 | | 1.72; 35 |

The edited source belongs to one program, so two steps should do. Which the other ten are was not traced.

**`bench/run.py hot tiny chain`,** with seeds 81001 to 81003, in turn. Only the new code ran with `--threads`, which samples its threads twice a second.

| | b2310fb | 34e0cc60 | Ray 2.61 |
|---|---|---|---|
| `hot`, s | 7.61, 7.62, 7.63 | 7.53, 7.77, 7.73 | |
| `tiny`, s | 0.80, 0.92, 0.78 | 0.77, 0.85, 0.88 | 4.49, 4.53, 4.91 |
| Its processor time for a task, µs | 324, 365, 350 | 358, 369, 397 | |
| `chain`, s | 2.55, 2.90, 2.93 | 2.90, 3.33, 3.60 | 3.78, 4.53, 4.15 |
| Its processor time for a step, ms | 4.0, 4.6, 4.6 | 4.4, 5.2, 5.8 | |

`chain` is 13 to 23% slower than at b2310fb in every pair. Why was not traced. Kiln's `tiny` follows `hot`, so its module is compiled already, while it is Ray's first job. As a first job it was 4.1x, in the next section.
In `hot`, guests' threads ran for 171 s, where the workload computes for about 151.

**Ten minutes of small jobs:** `bench/soak.py --seconds 600 --tasks-per-s 20000 --nodes 8 --slots 4 --shards 4 --threads`, with its workload written beforehand. Host wait was 601 s.
Of 2.4 million jobs, 184,179 were refused as overload, and all the others were right. A task that ran took 1.25 ms.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Refused, % | 2.5 | 2.8 | 5.4 | 15 | 16 | 9.8 | 6.6 | 6.8 | 11 | 1.0 |
| Median, ms | 213 | 230 | 483 | 668 | 884 | 733 | 826 | 862 | 964 | 761 |
| p99, s | 1.2 | 1.2 | 2.1 | 2.2 | 2.3 | 6.3 | 4.9 | 4.1 | 2.6 | 55 |
| p99 once admitted, s | 0.7 | 0.5 | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 |
| The largest node, GB | 1.01 | 1.26 | 1.61 | 1.70 | 1.79 | 1.87 | 1.95 | 1.92 | 1.95 | 2.00 |

**Short runs had misled.** This rate held for 20 s, when the store of results took 0.06 ms a task. Over ten minutes it took 0.23. The highest rate that lasts was not sought, and memory had not clearly levelled off.

## Shortly before

At e2ebb3aa, which lacks the last few bug fixes. The host was quiet.

| Command | Result |
|---|---|
| `bench/native.py compiles` | 21.15, 20.48, 21.23 s against 18.31, 17.75, 18.41. Processor time: 600, 598, 622 s against 553, 541, 554. |
| `short` | 8.02, 7.90, 7.96 s against 5.36, 5.32, 5.29. Processor time: 212, 209, 211 s against 166, 165, 164. |
| `empty` | Medians of 36.3, 37.9 and 38.2 ms |
| `bench/data.py cost --nodes 8 --scale 0.1`, in processor seconds a gigabyte | Between nodes: 4.82, 4.84, 5.31. A put: 5.0 to 5.5 in the client and 8.1 to 8.9 in the nodes. A get: 2.3 to 2.6 and 1.7 to 2.0. |
| `real --nodes 8`, of LLVM 16's `llvm/lib`, 105 MB | 1.006 of its size is stored, and 1.001 moved. |
| `overlap --nodes 8 --slots 12 --profile box --scale 0.1` | 100, 78, 43, 4.1 and 2.0% run, for starts at 0, 25, 50, 75 and 300%. |
| `reput --nodes 8 --files 2000000` | **No result.** It was stopped after 276 s, which include writing the files. How far it had got is not known. |
| `collector_memory`, with 100,000 and a million packs | 89 and 294 MB |
| [A run of 4,000 reused results](repeated-runs.md) | 61 KB more, as the mean of three |
| `bench/run.py tiny chain --system kiln ray --threads` | 1.01 and 2.65 s; Ray 4.18 and 3.18; f233a9c, with another seed, 0.99 and 2.25. A step of `chain` takes 1.9 ms of control threads. |
| `bench/soak.py --seconds 20 --tasks-per-s 20000 --nodes 8 --slots 4 --shards 4` | A median of 110 ms, a p99 of 597 ms, and 1.08 ms a task |
| `bench/run.py release --profile thousand --seed 70811`, under `perf record -a` | 1.143x the bound, and a p99 of 433 ms. Of the busy samples in its first 12 s, bulk threads had 43%, and guests 10%. Over all threads, the kernel had about 44%. |

All of GLib was also built, beside other work, so its times mean nothing. None of its 1,430 files differed from Ninja's. Some generators ran on the client, because they looked for a folder that was not sent,
probably that of `PYTHONPATH`. Three builds with nothing changed then ran 34, 24 and 24 steps.

Earlier, at 89e63b8b, a cached `kiln exec` took 2.11 s through a proxy that made round trips 80 ms, and `kiln ninja` 3.2 to 3.7 s. Those were medians of three, in a development build on a busy machine.
