# The table of figures at 3f3517c7

This is what [performance](../docs/performance.md) said at that commit. Most of its rows were measured on d39fd43a, and have not been run since.

The main job is a release build of 20,000 tasks, beside small *everyday jobs*. On 1,020 nodes it takes 1.08 to 1.10 times the least that any farm could. Most other targets are missed, and misses are in bold.

## Method

- The *bound* is the least time in which any farm could finish, so it is a build's roofline. The *free farm* is a simulated one with one queue, where only compute takes time. A better order can beat it.
  The *everyday p99* is of those jobs' times over their own bounds.
- `box` is 8 nodes on one 32-core virtual machine, and its tasks really compute. `thousand` is 1,000 nodes on that machine. *The farm* is 1,020 nodes on 30 eight-core virtual machines.
  On those two, tasks sleep in place of computing. [bench/README.md](../bench/README.md) describes the workloads and the scripts.
- Each figure without a dagger is one run of a release build, and every answer was checked. The machines share their hosts, and equal runs can differ by a tenth, or fourfold in a p99.
- The *baseline* is `f233a9c`, the first version that ran the main job. `b2310fb` is an earlier release. They and the peers ran in turn with Kiln, except where a figure is in brackets.
- Figures are for the nodes' code of `d39fd43a`. **A dagger (†) marks one that was not repeated on it,** and links to its run.

The journal has every run with its command, [on one machine](final-figures.md) and [on many](final-at-scale.md).

Today's code has more checks than the one that was measured here. [In turn with it](audit.md#format-12-at-87d3b3ad), the main job on `box` took about 5% longer under format 12. [Format 13](figures-at-658f6ddc.md) is no faster than that.

## The main job

| `release`, cold | Target | Kiln | `b2310fb` | Baseline |
|---|---|---|---|---|
| On the farm, s | | 35.8, 34.4, 34.7 | 35.1, 37.5, 34.9 | Not measured |
| Against the bound | 1.10x | 1.10, 1.08, 1.09 | 1.08, 1.18, 1.10 | |
| On `thousand`, s | | 37.2, 40.9, 40.0 | 45.2, 40.4, 46.1 | 61.1 |
| Against the bound | 1.10x | **1.18, 1.24, 1.21** | 1.44, 1.22, 1.39 | 1.94 |
| On `box`, s | | 33.1, 34.8, 33.4 | 32.5, 33.3, 34.7 | 33.3, 33.5, 34.5 |
| Against the free farm | 1.25x | 1.10, 1.19, 1.13 | 1.09, 1.14, 1.17 | 1.11, 1.15, 1.17 |
| A rebuild on `box` after a commit, s | 1.82, 2.25, 1.80 | 1.50, **2.33**, 1.52 | 1.40, 2.03, 1.74 | Has no reuse |

Ray 2.61 took 1.24 to 1.47x the free farm on `box` [in one set of runs](../bench/README.md#standard-runs), and 1.80 to 1.88x [in another†][old].

`thousand` is limited by its one machine. At 19 ms a task, 32 cores start 1,700 tasks a second, which [allows 1.15x](siblings.md). The critical task queued for 3.7 to 4.9 s, and fetched for 1.0 to 2.7.
A rebuild's target is the free farm's time for the tasks that changed, plus 4% of the cold time. No needless task ran, and the one miss was not traced.

## Ninja projects

On one 32-core machine with a local cluster, by `bench/real_projects.sh`[†](engineers-day.md). Each figure is the mean of two runs. Every output equalled Ninja's.

| Seconds | Target | GLib | OpenTTD | Bullet |
|---|---|---|---|---|
| Nothing changed; Ninja | 50 ms or 5% more | 0.04; 0.04 | 0.07; 0.07 | 0.03; 0.01 |
| One source edited; Ninja | The same | 0.52; 0.61 | 9.5; 9.8 | 1.30; 1.25 |
| A mistake in a header; Ninja | The same | 0.12; 0.25 | 1.2; 1.3 | 0.25; 1.5 |
| Cold; Ninja | 1.10x | **24.3**; 15.6 | **64.5**; 56.6 | **12.2**; 10.6 |
| Cleaned; ccache | Half | 6.3; not measured | **10.1**; 9.4 | **0.86**; 0.63 |

A small compile takes over twice its local time on a node, which records each name that it looks for.

On 32 four-core machines[†][ninja-farm], once each:

| Seconds | Target | OpenTTD | LLVM's `opt` |
|---|---|---|---|
| Cold, from a four-core client; against the bound | 1.15x | **63; 1.25x** | **112; 1.54x** |
| All run again; against the bound | 1.15x | **49; 1.26x** | **95; 1.33x** |
| distcc, without pump mode | | 52 | 120 |
| Eight clients build one new commit; distcc with ccache (two runs) | Half | **83, 68**; 94, 93 | not measured |

A cached `kiln ninja` of one step makes **19** round trips, where the target is 4. A cleaned GLib takes 14.8 s from 80 ms away, and 3.6 s nearby.

## Native commands

These are against the same tool run plainly, by `bench/native.py` and `bench/native_cold.py`.

| | Target | Processor time | Time that passes | Bottleneck |
|---|---|---|---|---|
| Compiles of 2.2 s[†][before] | 1.10x | 1.08, **1.11, 1.12x** | **1.16, 1.15, 1.15x** | Each lookup is [a round trip to another core][native]. |
| Compiles of 0.16 s[†][before] | 1.5x, at 0.1 s | 1.27, 1.26, 1.29x | 1.50, 1.48, 1.50x | A tool of 0.1 s would probably miss. |
| An empty command's sandbox[†][native] | 10 ms | | 7.8 ms | |
| A node's first compile, at 1 Gbit/s and 4 ms[†](native-cold.md) | 2 s more | | **2.2 s more** | Hundreds of requests wait for each other. The link allows 0.3 s. |

The last row's image had only g++ and its headers. One of 1 GB was not measured.

## Many builds and small jobs

| | Target | Roofline | Kiln | `b2310fb` | Bottleneck |
|---|---|---|---|---|---|
| `rush`, ten releases at once on the farm, against the free farm | 1.05x | | 0.95x | (1.49x) | |
| Its attempts for each task | 1.05 | 1 | 1.03 | (1.17) | |
| Its slowest release against its median one | 1.2x | 1 | 1.06x | (2.2x) | |
| Its everyday p99, ms | 250 | 0 | **1,087** | | Not traced |
| Everyday p99 in a release on the farm, ms | 250 | 0 | **997, 893, 827** | 1,111, 985, 629 | Not traced |
| On `thousand` | 250 | 0 | **363, 1,420, 1,539** | 1,287, 443, 1,065 | Half to three quarters is on the way to and through a leader. |
| On `box`, where the baseline has 153, 84, 111 | 50 | 0 | **216, 264, 355** | 206, 182, 190 | The build's [20,000 lookups for reuse†](slowest-jobs.md#box-a-cold-builds-first-half-second). The rise was not traced. |
| A release with its leader killed, on the farm; its p99 | 3 s more; 2 s | | No longer; 0.5 s | | |
| Small jobs for ten minutes, on 32 cores | 25,000 tasks a second, at a p99 of 100 ms | | **18,500, at 5.9 s.** It was offered 20,000, and refused the rest. | Not measured | The nodes keep 23 cores busy. Once a job is admitted, the p99 is 1.4 s. |
| Processor time for one of their tasks, ms | 0.6 | 0.13 | **1.25** | (2.5) | Guests' threads take 36%, control threads 19% and the store of results 19%. |
| Speed against Ray 2.61: `tiny` | 6x | | **5.8, 5.3, 5.6** | 5.6, 4.9, 6.3 | Guests' threads take 58%. |
| `chain` | 2x | | **1.3, 1.4, 1.2** | 1.5, 1.6, 1.4 | A step's two commits take 2.1 to 2.6 ms of control threads. The fall was not traced. |
| A job of a million tasks: a replica's memory; small jobs' p99 | 1 GB; 250 ms | 0.15 GB | **1.3 to 1.7 GB; 927 ms**[†](million-tasks.md) | (2.2 to 2.9 GB; 2.1 s) | Not traced |
| Processor time for a task of `thousand`, ms | 5 | | **18.8, 20.8, 22.6** | 22.8, 19.8, 22.0 | The threads that move data take 43%, and guests 10%[†][before]. |
| The same on the farm | 5 | | **27.8, 26.5, 25.1** | 22.3, 22.6, 21.4 | Not traced. Kiln had eight shards, and `b2310fb` four. |
| A mass cancel's acknowledgement on the farm; with 136 nodes silent | 300 ms; 2.5 s | | 259 ms; 1.2 s | | |

### Builds that start together

Of two builds whose inputs differ by 1%, the second runs 3% of its tasks in the shape `commits`, and **10%** in `trees`, changed tasks included. The target is 5%.
These are three runs of workloads from `bench/together.py` on `box`, with [two trials](first-wave.md) that have since been removed.

### On 6,000 nodes

These ran on two sets of 60 four-core machines, with the replicas of eight shards on eight more. Each row has one run at `3a3edfcb`, and then those at `658f6ddc`. [The journal](where-the-time-goes.md) says where their time went.

| | Target | The release, s | Everyday p99, s |
|---|---|---|---|
| No fault, cold | 34; 0.5 | **37.7, 37.8** | **1.9, 5.3** |
| No fault, warm | 34; 0.5 | **38.9, 34.2** | **2.5, 1.9** |
| Its leader is killed | 3 s more; 2 | 35.3, 34.4, **no result in 62 s,** 34.6 | **2.2, 3.6, 3.6** |
| Its leader is paused | 3 s more; 4 | 35.6, **42.4** | **4.6,** 3.8 |
| Its leader's machine is cut off, at `3a3edfcb` only | 3 s more; 2 | 37.3 | 1.6 |
| Two or three relays are killed | 3 s more; 2 | 35.0, **51.0** | 1.5, **7.2** |
| A transient third is killed, at `658f6ddc` only | 3 s more than the lost work; 2 | 42.8 | **7.4** |

No job failed, and no healthy node was lost in these runs. A new farm was ready in 23 and **38 s.** An idle leader took **0.19 to 0.33 cores and 360 to 460 MB,** against targets of 0.2 and 250.
**A farm of 10,000 did not become ready.** With 6,000 [stand-in nodes](silence.md) on one saturated machine, a killed leader adds **15 s.**

## Data

| | Target | Kiln | `b2310fb` | Bottleneck |
|---|---|---|---|---|
| `release` with 54 GB on the farm, against the bound: cold; warm | 1.05x; 1.03x | **1.22x; 1.07x,** at `658f6ddc` | (1.13x; 1.04x) | Cold, [its longest tasks are spawned late, and then wait for slots](where-the-time-goes.md). |
| `hot`, 5,000 tasks on one cold 8 GB snapshot, on the farm | 1.15x | **1.64x** | (1.54x) | The median machine is over 94% busy for 8 s. |
| `hot` on `box` | 1.15x | **1.19, 1.23, 1.23** | 1.20, 1.21, 1.21 | Guests' threads take 4 ms a task beyond its compute. |
| `sources`, cold, on the farm | 1.15x | **1.39x** | (1.37x) | The critical task queued for 9.1 s. |
| `sources` on `box` | 1.15x | **1.65x** | (About 1.4x) | Guests' threads take 12 ms a task beyond its compute, for [hashing and host calls†](host-calls.md). |
| Processor time to move a gigabyte | 2 s | **5.2 s** | (5 s) | Clearing pages takes 21%, copying 13% and hashing 13%[†][old]. |
| Bytes sent and stored for real sources, against their size | Half | Stored: 0.16 for headers, 0.26 for objects, **0.61** for Kiln's own tree. Sent: **0.60 to 0.76.** | | [Only holders compress](compression.md). |
| What a run of 4,000 reused results keeps[†][before] | 100 KB | 61 KB | (19 MB) | |
| Tasks that run again in a nearly equal build that starts with another; halfway through it; after it[†][before] | 2% | **100%; 43%**; 2.0% | | A task [seeks an equivalent only once](studio-data.md), among those that have ended. |
| The collector's memory, for 100,000 packs; a million[†][before] | 1 GB | 89 MB; 294 MB | (No bound) | |
| A snapshot of 5 million files: putting it again; a rebuild | Twice `find`; 1 s | Not measured. A put of 500,000 takes 1.3 s, and `find` 1.5[†][old]. | | |
| A release that loses a rack of a tenth of the farm; its repair | 1.2x; half of the links' speed | 1.13x; **7%**, or 0.7 GB/s | | Machines are a quarter busy. Repair's own pacing is a guess. |

[The journal](collector.md#a-snapshot-of-1-tb-and-a-store-of-300-tb) works out what a snapshot of 1 TB and a store of 300 TB would need. Neither has been run.

## Machines that come and go

On the farm, 1,020 transient nodes joined by one token and took work within 2.4 s, where the target is 30.
When a transient third of the nodes was killed early in a release, that took 36.3 s in place of 34.0. The target is 10 s more than the lost work explains.

With `finish_tasks_ms` set, restarting one machine added nothing.

## Python

`bench/python_cook.py --cores 4` cooks 2,100 textures with Pillow and numpy, on one node and on Ray 2.61 in turn. These are medians of three runs at `7b64802b`.

| | Target | Kiln | Ray | Bottleneck |
|---|---|---|---|---|
| Cold, s; processor seconds | Ray's | **6.7; 19.7** | 3.1; 11.4 | [Starting 17 Pythons, and moving 570 MB](python-speed.md) |
| After one edit, s | 1 | **1.3** | | 130 textures run again. |
| A colleague, s | All is reused | 0.7, with every batch reused | | The parent and the corrupt files run again. |
| From an edit to a small job's result, s | 0.3 | 0.05 | | |
| A tiny task's processor time, ms | 4 | 3.0 | | More on a node of under 32 GiB |

A tiny task is charged 23 MB.

## WebAssembly against native code

Texture and image crates take 1.3 to 2.3 times their native processor time, clang 2.4 times, and esbuild about 4[†](figures-at-de893528.md#speed-against-native).

[old]: figures-at-de893528.md
[before]: final-figures.md#shortly-before
[native]: native-costs.md
[ninja-farm]: ninja-on-a-farm.md
