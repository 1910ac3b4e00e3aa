# Figures at d42fcdc

These are from before reuse by observation and WASI. [Performance](../docs/performance.md) has today's figures, and explains the terms.

## The table

Each figure is one run on a 32-core virtual machine that ran nothing else, with fsync, two copies and TLS on. Every answer was
checked and right. Misses are in bold. The commit is `594a9ef` unless a row names another.
To repeat a row, run `cargo xtask build && bench/table.py ROW --runs 3`.

| Run | Target | Kiln | [Baseline](baseline.md), `f233a9c` | Ray 2.61 | Commit | `ROW` |
|---|---|---|---|---|---|---|
| `box` `release`, cold | 1.15x | 1.080, 1.060, **1.239**† | 1.245, 1.139, 1.196 | 1.80, 1.88, 1.84† | | `ray` |
| The same, warm | 1.10x | 1.078, 1.058, **1.129**† | | | | `release` |
| `tiny`, s | 5x as fast as Ray | 0.59, 0.56, 0.56† | 1.18, 1.18, 1.01 | 4.20, 4.50, 5.19† | | `ray` |
| `chain`, ms a step | Ray's | 2.49, 2.21, 3.14† | 2.38, 2.30, 3.13 | 3.47, 3.09, 4.22† | | `ray` |
| `thousand` `release`, cold | 1.25x | 1.159, 1.026, 1.099 | 1.75, 1.83, 1.65 | | | `thousand` |
| Its everyday p99, s | 1 | **2.17**, 0.30, 0.55 | 35, 30, 27 | | | `thousand` |
| `thousand` `release`, warm | 1.10x | 0.920, 0.870, 0.953 | | | | `thousand` |
| Its everyday p99, s | 1 | 0.80, 0.47, 0.38 | | | | `thousand` |
| With `--tasks 100000`, cold | 1.25x | 1.045, 1.022, 1.007 | | | | `thousand-large` |
| Its everyday p99, s | 1 | **1.95**, 0.43, 0.69 | | | | `thousand-large` |
| With `--tasks 100000`, warm | 1.10x | 0.892, 0.829, 0.829 | | | | `thousand-large` |
| Its everyday p99, s | 1 | **1.22**, 0.79, **1.30** | | | | `thousand-large` |
| With `--background-per-s 2000`, cold | 1.25x | **1.479, 1.407, 1.478** | | | | `thousand-busy` |
| Its everyday p99, s | 1 | **9.6, 4.9, 4.0** | | | | `thousand-busy` |
| With `--background-per-s 2000`, warm | 1.10x | **1.129**, 1.050, **1.124** | | | | `thousand-busy` |
| Its everyday p99, s | 1 | **1.25, 1.11, 4.15** | | | | `thousand-busy` |
| `release` and `hot` with full-size data | | on [100 machines](#100-machines-farm) | | | | |
| Killing the root's node adds, s | 10; aim for 3 | 2.5, 3.2, 2.7 | | | `d3ec74d` | `kill` |
| Killing a data holder | the same | 2.5, 3.5, 2.6 | | | `d3ec74d` | `kill` |
| Killing the build's leader | the same | 2.7, 3.6, 3.0 | | | `d3ec74d` | `kill` |
| Pausing the build's leader for 30 s | the same | 4.5, 5.8, 4.8 | | | `d3ec74d` | `cut-off` |
| `cancel` on 1,000 nodes: acknowledged, ms | 500 | 267, 150, 134 | | | `02c6c81` | `cancel` |
| Its last start, ms after that | none after | -264, -147, -132 | | | `02c6c81` | `cancel` |
| Its last stop, ms after that | 2,000 | 125, 77, -20 | | | `02c6c81` | `cancel` |
| With ten nodes paused: acknowledged, ms | | 229, 168, 155 | | | `02c6c81` | `cancel-cut-off` |
| Its last start, ms after that | none after | -225, -164, -148 | | | `02c6c81` | `cancel-cut-off` |
| Its last stop on the other nodes, ms | 2,000 | -1, -13, 66 | | | `02c6c81` | `cancel-cut-off` |
| And on the ten, which woke at 2,100 ms | 10,000 | 2,206, 2,183, 2,226 | | | `02c6c81` | `cancel-cut-off` |
| 8,300 tasks a second on 1,000 nodes for 10 minutes: p99, ms | 100 | **6,099**†, **828**, **537** | | | | `small-jobs` |
| Five million tasks on eight cores: the largest node at 3 and 5 million, MB | levels off | 806 and 842, 768 and 835, 808 and 854 | | | | [see below](#small-jobs-and-the-soak) |
| A parent of 200,000, s | linear | 5.7, 5.8, 5.4 | | | `d3ec74d` | `wide` |
| A chain 1,000 deep, s | linear | 2.9, 2.8, 2.4 | | | `d3ec74d` | `deep` |
| 1,000 idle nodes: ready, s | 60 | 2.0, 2.0, 4.2 | | | | `idle` |
| Their cores in all | 2 | 0.72, 0.79, 1.10 | | | | `idle` |
| Their memory, MB: mean; largest | 30 each | 3.7, 3.7, 3.7; **67, 66, 66** | | | | `idle` |
| `tiny --apart`, on a fresh cluster, s | | 0.79, 0.91, 0.66 | | | `d3ec74d` | `apart` |
| `chain --apart`, ms a step | | 2.42, 2.70, 2.29 | | | `d3ec74d` | `apart` |

- An empty cell under the baseline or Ray was not run. A pause stands in for a machine that is cut off.
- † marks runs during which the machine's host kept its processors waiting for over a second in each second, all added together.
- On `box`, the baseline, Kiln and Ray ran in turn on one machine, on seeds 1, 2 and 3. The baseline's `thousand` ran earlier, on
  another machine and other seeds. Most machines first ran one short workload, which is not counted.
- Ray was slower here than in its [first runs](../bench/README.md), and why is not known. Against those, `tiny` is 5.2 to 6 times
  as fast, and `chain` is about level.
- A build can beat the free farm by starting its tasks in [a better order](order.md).

## Its misses

| Miss | Bottleneck | Designs tried |
|---|---|---|
| The busy farm | Probably the one machine's processors, though this run was not profiled. A cold run costs the nodes about 700 s, or 22 s of all 32 cores, and everyday jobs keep the farm full for the first 20 s. On 100 machines it takes 1.23x cold and 1.09x warm. A cold build also cannot know which tasks are longest. | [Longest or largest tasks first](order.md); making everyday jobs wait, in a simulation; and all of the next row. |
| Everyday p99 on `thousand` | The same processors, most of all in the first seconds, when 6,000 tasks fetch their inputs at once. | Fewer reports, connections and wake-ups; threads' priorities; holding back a large job on a crowded machine; a faster TLS library ([thousand](thousand.md)). [Excerpts](excerpts.md) for small reads. |
| Small jobs' p99 | On separate machines, the four leaders' threads, which are three quarters busy. On one machine there are also stalls whose cause was not found. | Snapshots that are streamed, and staggered among replicas; freeing memory slowly; threads that wake without preempting ([overload](overload.md)). |
| The third run of `box` | Probably the host. Eight runs at `640d299` on a quiet one took [1.06x to 1.08x](earlier-figures.md#box-only-seemed-to-have-slowed), cold and warm. | See [box](box.md). |
| Some kills, and every pause, miss the aim of 3 s | The node is gone for the last 26 s, and an eighth of the slots for that long is 3.7 s by itself. A pause also has to be noticed by its silence. | None for this aim. |
| The largest idle node | Probably a shard's leader, which has a connection and a session for every node. | None. |

## Small jobs and the soak

The table's first run of small jobs, by tenths. A job is five empty tasks, and its time runs from when it was due to its join.

| Million tasks | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 | 4.5 | 5 |
|---|---|---|---|---|---|---|---|---|---|---|
| Median, ms | 16 | 18 | 14 | 13 | 14 | 12 | 13 | 13 | 20 | 1,461 |
| p99, ms | 143 | 209 | 386 | 195 | 326 | 408 | 296 | 330 | 1,997 | 14,208 |
| Largest node, MB | 210 | 322 | 372 | 469 | 503 | 599 | 604 | 753 | 787 | 838 |
| Largest ledger on disk, MB | 82 | 134 | 273 | 370 | 276 | 541 | 363 | 698 | 623 | 780 |

**The last minute fell far behind, and why is not known.** The host was contended. But that is also when four shards reach
the limits on what they keep. No other run fell behind, and [the journal](overload.md) has more:

- The table's second and third runs, on another 32-core machine, had medians of 26 and 16 ms, and no job took over 2.2 s.
  An [earlier commit](earlier-figures.md) once had a p99 of 394 ms. The two were not timed in turn, so Kiln may have got worse at this.
- The same run on ten machines, once, had a median of 42 ms and a p99 of **154 ms**.
- The table's soak is `bench/soak.py --profile box --tasks-per-s 5000 --seconds 1000`, which has two shards, on each of three eight-core machines.
  Memory is level from 2.5 million tasks, the ledger stays under 1 GB, and from one million on the p99 is 30 to 62 ms.

A cluster that is offered more than it can do refuses jobs: see `bench/table.py overload`, and the same entry.

## Time against nodes and tasks

![Time against nodes](../docs/nodes.svg)
![Time against tasks](../docs/tasks.svg)

Both are the cold `release` on `thousand`. With 250 nodes it took 0.92, 0.96 and 0.95x the free farm. With 500 it took 0.91 and 0.97x, in
only two runs. More nodes soon stop helping, since its longest task takes about 30 s.

![Time against a parent's children](../docs/wide.svg)

The rows `wide` and `deep`, on 8 nodes at `d3ec74d`:

| One parent's children | s | Depth of a chain | s |
|---|---|---|---|
| 50,000 | 1.5, 1.5, 1.3 | 250 | 0.75, 0.77, 0.61 |
| 100,000 | 2.8, 3.5, 2.5 | 500 | 1.5, 1.6, 1.2 |
| 200,000 | 5.7, 5.8, 5.4 | 1,000 | 2.9, 2.8, 2.4 |

![Time against shards](../docs/shards.svg)

| 200,000 empty tasks on 24 nodes, at `02c6c81` | Thousand tasks a second |
|---|---|
| 400 jobs on 1 shard | 23, 30, 23 |
| On 2 | 44, 51, 46 |
| On 4 | 65, 71, 66 |
| On 8 | 69, 72, 61 |
| One job on one shard | 31, 35, 32 |

Those are the rows `shards` and `one-job`. Eight shards gain nothing over four here. The nodes then use 20 to 24 of the 32 cores, and
the ledger counts 11 to 13% more attempts than tasks, which was not traced.
[The journal](thousand.md#on-paper-10000-nodes) works out what breaks at 10,000 nodes.

## Other targets on one machine

| In the table's runs of `box` | Target | Kiln | Baseline | Ray |
|---|---|---|---|---|
| `release`, cold, s | | 31.2, 30.9, 36.3† | 35.9, 33.3, 35.0 | 51.9, 54.9, 53.9† |
| Everyday p99, cold, ms | 250 | 128, 132, 227† | 163, 119, 88 | 26,776, 36,161, 26,461† |
| The same, warm | 250 | 153, 110, 117† | | |
| The same, with the build's leader killed | | 244, 274, 146 | | |
| The same, with it paused | | 2,906, 2,797, 2,502 | | |
| `rebuild`, of the cold time | 5% | 2.8%, 2.7%, 2.4%† | no reuse | no reuse |
| Unchanged rebuild, ms | 100 | 5.2, 3.7, 4.9† | no reuse | no reuse |

`bench/run.py hot --profile thousand --nodes 200` moved 1.27, 1.31 and 1.26 GB, where 2.5 is allowed. The busiest node sent 3.3%,
4.3% and 4.0% of that, where 5% is allowed. On a crowded machine, [one run of seven](spreading.md) had **7.2%**.
[Builds of other shapes](shapes.md) have one run each, and two of them are well over `release`'s targets.

These are older than the table. All use `--seed 2`.

| `bench/run.py` | Target | Runs |
|---|---|---|
| `release --slow plain` | 1.10x `--nodes 7` (35.3 s, one run) | 0.98x, 0.99x, 1.04x |
| Everyday p99 during that | | 1.06, 1.04, 1.35 s; since then 0.29 s (one run) |
| `release --slow job-leader` | the same | **40.1, 40.5 s**; everyday p99 2.2 s |
| Everyday p99 beside `odd.py occupied 48`: ten-minute tasks in every slot | 250 ms | 46, 37, 58 ms |

A slow leader now hands its shard over [sooner](figures.md#the-slowest-requests), which has not helped that build: see [the journal](leaders.md#a-leader-that-is-starved).

## 100 machines: `farm`

1,000 nodes on 100 four-core virtual machines, with 54 GB of data and tasks that sleep. Their processors differ, and
their network is slow. They ran `4acfe87` with the change that became `10017a9`. Every answer was checked and right.
[The journal](separate-machines.md#the-farm-a-third-time) has the commands, the earlier runs, and the figures for large objects.

| Three fresh clusters | Target | Against the free farm | Moved, GB | Over the network, GB | Everyday p99 over bound, s |
|---|---|---|---|---|---|
| `release`, cold | 1.25x; p99 1 s | 1.05, 0.99, 1.03 | 82, 78, 81 | 73, 70, 74 | 0.8, **1.5, 1.7** |
| `release`, warm | 1.10x; 1 s | 0.92, 0.92, 0.98 | 64, 61, 64 | 59, 57, 60 | 0.6, 0.8, 0.7 |
| `hot`, cold | 1.25x | **1.31, 1.32, 1.26** | 108, 115, 109 | 37, 40, 39 | |

These ratios are plain. The targets also allow the least time needed to move and hash the bytes. On similar machines that was
0.6 s for a cold `release` and 0.2 s for the others, which would take 0.01 or 0.02 off. A build can beat the free farm by
starting its tasks in a better order. Over any one run, the busiest machine used up to 46% of its cores. None used more than
1.8 GB of its 16 GiB, or 6.9 GB with the page cache. The largest node peaked at 622 MB.

**`hot` is a miss, and the bottleneck is the processors.** The median machine's are 84% to 95% busy for four or five seconds.
Guests hash 350 GB, and each node checks every byte that it hands them. It was 1.40x before two changes: a hot chunk now
[crosses the network once for each machine](spreading.md#once-for-each-machine), and a parent does not wait for its spawns.

| On the same machines, one run each | Target | Run | Everyday p99 over bound, s |
|---|---|---|---|
| `thousand` with `--tasks 100000`, cold | 1.25x; p99 1 s | 1.00x | 0.3 |
| With `--background-per-s 2000`, cold | 1.25x; 1 s | 1.23x | **1.2** |
| The same, warm | 1.10x; 1 s | 1.09x | **1.1** |
| Warm `release`, its root's machine cut off for 30 s | adds 10 s; aim for 3 | adds 0.0 s | 1.0 |
| The same for its shard's leader's machine | the same | adds 4.3 s | 3.2 |
| `cancel`, acknowledged: all in reach, three machines cut off | 500 ms | 80 ms, 179 ms | |
| Its last stop after that: in reach, cut off | 2 s, 10 s | 1 ms, 5.8 s | |

The promise checkers ran beside the last four rows, and every promise held.

**There is no run on 800 or more machines.** They were asked for twice, and could not be had.

## Ingest on one machine

    bench/data.py FIGURE --nodes 8 --scale 0.1

A quiet 32-core machine. Three runs of each commit, in turn. The target for a put is 500 MB/s, or 70% of what
plainly writing three copies makes.

| MB/s | `1aa3b02` | `b95fec5` | Three copies, beside `b95fec5` |
|---|---|---|---|
| `file`: 800 MB | **434**, 594, 516 | 541, 636, 554 | 1,125, 1,150, 1,084 |
| `folder`: 800 MB in 50,000 files | 547, 615, 537 | 534, 554, 526 | 1,175, 1,237, 1,154 |

**That meets 500 with little margin, and is half of what the disk allows.** The two commits differ by less than the
runs do. An earlier machine, whose disk made 691 to 761, gave 483, 506 and 414 at `699da7b`.
[The journal](object-format.md#profiling-a-put) has the likely bottleneck.

A tenth of the full sizes, from a generated stream, in the same runs of `b95fec5`:

| Figure | Put, MB/s | Read back, MB/s | Sent after the edit | Most memory: client, node |
|---|---|---|---|---|
| `blob`: 4 GB | **429**, 572, 556 | 535, 537, 506 | | 278 MB, 116 MB |
| `tree`: 4 GB in 50,000 files | 667, 618, 589 | 682, 640, 613 | 1.17, 1.12, 1.10% | 326 MB, 77 MB |
| `pack`: 0.8 GB | 576, 540, 505 | 509, 578, 500 | 0.05, 0.07, 0.06% | 282 MB, 75 MB |

`locality` had 99.9, 100 and 100% of its bytes local.
