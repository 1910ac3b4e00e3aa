# Figures since d42fcdc

Every run behind [performance](../docs/performance.md), which explains the terms. Each section names the code that it ran. Misses are in bold.

## 3d64195 in turn with d42fcdc

Seeds 81101 to 81103, on a 32-core virtual machine that ran nothing else. Every answer was right. d42fcdc waited longer for the host in every pair, which may flatter the later commit.
No gain in time is larger than d42fcdc's own range. Bold is worse on all three seeds.

    bench/run.py release warm tiny --seed S
    bench/run.py release --profile thousand --seed S

| Run | Figure | 3d64195 | d42fcdc |
|---|---|---|---|
| `box` cold | ms | 30580.4, 32172.0, 30920.5 | 31117.8, 31549.0, 30841.5 |
| | Against the free farm | 1.070, 1.086, 1.067 | 1.089, 1.065, 1.065 |
| | Against the bound | 1.139, 1.154, 1.127 | not printed |
| | Moved, MB | 2654.4, 2878.8, 2757.3 | 2836.2, 3059.2, 2963.6 |
| | Everyday p99, ms | **194.4, 121.6, 240.4** | 82.0, 71.3, 109.6 |
| | Processor µs a task | 37407, 38998, 38321 | 37450, 38174, 37702 |
| | Attempts | 21746, 21786, 21539 | 21756, 21796, 21556 |
| `box` warm | ms | 30241.9, 31448.9, 30612.3 | 30856.6, 31602.5, 30723.6 |
| | Against the free farm | 1.058, 1.062, 1.057 | 1.079, 1.067, 1.061 |
| | Against the bound | 1.127, 1.129, 1.115 | not printed |
| | Moved, MB | 1903.0, 2045.1, 1978.1 | 2564.2, 2769.4, 2689.0 |
| | Everyday p99, ms | **144.1, 85.7, 108.1** | 123.8, 83.1, 82.1 |
| | Processor µs a task | 36645, 38181, 37426 | 37416, 37931, 37447 |
| | Attempts | 21753, 21786, 21541 | 21735, 21794, 21542 |
| `tiny` | ms | **624.1, 564.3, 595.7** | 613.1, 516.4, 532.3 |
| | Moved, MB | 7.8, 0.4, 0.4 | 0.0, 0.4, 0.0 |
| | Processor µs a task | **258, 240, 255** | 192, 190, 205 |
| | Attempts | 20001 each | 20001 each |
| `thousand` cold | ms | 39096.9, 36763.4, 36509.1 | 43152.7, 37141.6, 37271.3 |
| | Against the free farm | 1.040, 0.988, 1.001 | 1.148, 0.998, 1.022 |
| | Against the bound | 1.228, 1.151, 1.125 | not printed |
| | Moved, MB | 4698.1, 5072.3, 4804.0 | 4687.0, 5143.8, 4812.8 |
| | Everyday p99, ms | 186.2, 313.7, 182.9 | 662.7, 239.9, 360.8 |
| | Processor µs a task | 15069, 15153, 14778 | 18477, 15092, 14908 |
| | Attempts | 21863, 21906, 21645 | 21800, 21859, 21612 |
| The host | Seconds that the processors waited for it | 2.36, 12.96, 2.18 | 35.74, 19.18, 6.59 |

## The farm at 451174d

1,001 nodes on 91 four-core virtual machines, with `--slots 6 --disk 2GB --memory 1GiB`. Each figure is one run, in this order, and every answer was right.
Processors differ between machines, and these are not those of the run at a9ab2e1. *Percent* is explained [below](#bytes-moved).

    bench/locality.py workload release --nodes 1000 --seed 41 --salt 0 > build.json     # salt 1 is the warm run
    kiln bench replay build.json --ingest-part K/91                                     # on every machine
    kiln bench replay build.json --compute sleep --json [--no-hints] > replay.json
    bench/locality.py judge build.json replay.json --nodes 1001

| Run | Read, GB | Moved, GB | Percent | Time, s | Against the free farm | Against the bound | Everyday p99 over bound, s | At a9ab2e1: free farm; GB; p99 |
|---|---|---|---|---|---|---|---|---|
| `release`, seed 41: cold | 78.5 | 54.9 | 52 | 37.1 | 0.97 | 1.10 | **1.3** | 1.00; 53.6; 1.4 |
| Warm | | 16.7 | 4 | 36.3 | 0.95 | 1.08 | **3.1** | 0.94; 16.7; 0.6 |
| Seed 43, with `--no-hints`: cold | 79.3 | 55.3 | 53 | 38.4 | 1.04 | 1.20 | **2.1** | 1.21; 81.7; 3.0 |
| Warm | | 16.4 | 4 | 36.4 | 0.99 | 1.14 | 0.9 | 0.98; 16.6; 0.7 |
| `sources`, seed 49: cold | 72.6 | 27.4 | 25 | 42.5 | **1.58** | **1.81** | | 1.21; 31.2 |
| `release`, seed 47: cold | 74.0 | 53.1 | 53 | 38.9 | 1.06 | 1.14 | 0.8 | 1.04; 53.0; 1.6 |
| Warm | | 17.1 | 4 | 36.6 | 1.00 | 1.07 | 0.9 | 0.98; 17.0; 0.8 |

**A cold `sources` took 42.5 s, against 32.4 s before, and why was not traced.** [Read-around](read-around.md) has since removed its likely cause. One run cannot tell a regression from chance. It fetched 16.9 GB ahead, of which 5.2 GB was never read,
and its busiest node sent 2.5 times as much as in any cold `release`. At 7aa9a23 it took 1.12x on 440 nodes. The warm p99 of 3.1 s was not traced either.
`hot` took **1.49x** and moved 83.5 GB, but ran beside [the audit's load](audit.md). Alone, at d42fcdc, it took 1.26 to 1.32x and moved 108 to 115 GB.

## 6b6c07f in turn with d42fcdc

Seeds 71101 to 71103, on a 32-core virtual machine that ran nothing else. Every answer was right. A task's processor time on `box` includes its compute.

    bench/run.py release warm tiny chain --seed S
    bench/run.py release commit --seed S
    bench/run.py release warm --profile thousand --seed S

| Run | Figure | 6b6c07f | d42fcdc |
|---|---|---|---|
| `box` cold | ms | 33352.7, 31921.8, 31035.9 | 32758.3, 31171.9, 31335.4 |
| | Against the free farm | 1.099, 1.094, 1.069 | 1.079, 1.068, 1.079 |
| | Against the bound | 1.167, 1.156, 1.141 | 1.146, 1.129, 1.152 |
| | Moved, MB | 2944.2, 2704.6, 2666.7 | 3205.9, 2883.7, 2831.5 |
| | Everyday p99, ms | **273.7, 107.5, 242.6** | 76.6, 64.3, 162.6 |
| | Processor µs a task | 40021, 38779, 37896 | 39688, 37942, 37554 |
| | Attempts | 21749, 21554, 21759 | 21764, 21568, 21766 |
| `box` warm | ms | 32857.4, 30808.3, 30609.2 | 32951.1, 31225.8, 30979.5 |
| | Against the free farm | 1.082, 1.056, 1.054 | 1.085, 1.070, 1.067 |
| | Against the bound | 1.149, 1.115, 1.125 | 1.153, 1.130, 1.139 |
| | Moved, MB | 2199.1, 1941.4, 1939.8 | 2863.6, 2631.9, 2603.5 |
| | Everyday p99, ms | 145.0, 67.4, 99.9 | 86.9, 107.7, 101.7 |
| | Processor µs a task | 39299, 37936, 37351 | 39772, 37869, 37344 |
| | Attempts | **22342, 22105, 22370** | 21761, 21547, 21774 |
| `tiny` | ms | 708.2, 641.2, 607.3 | 807.0, 617.2, 585.5 |
| | Processor µs a task | **335, 268, 258** | 273, 231, 211 |
| | Moved, MB | 10.2, 9.4, 0.4 | 0.4, 0.0, 0.4 |
| `chain` (1,000 steps) | ms | 2656.8, 2567.1, 2277.1 | 2802.6, 2303.0, 2333.1 |
| | Processor µs a task | **4220, 4116, 3857** | 3750, 2994, 3164 |
| | Moved, MB | 0.0, 0.0, 9.2 | 0.0, 0.0, 0.0 |
| `box` cold, the one before `commit` | ms | 32891.7, 31211.7, 30967.0 | |
| | Against the free farm | 1.084, 1.070, 1.067 | |
| | Against the bound | 1.151, 1.130, 1.139 | |
| | Moved, MB | 2948.3, 2681.7, 2656.9 | |
| | Everyday p99, ms | 202.5, 67.2, 181.8 | |
| | Processor µs a task | 39911, 38430, 37943 | |
| | Attempts | 21748, 21548, 21773 | |
| `commit` | ms | 1606.8, 1631.5, 1685.8 | |
| | Its target, ms | 2099, 1959, 2019 | |
| | Attempts; tasks that had to run | 609, 623, 728; 605, 621, 724 | |
| | Moved, MB | 523.4, 490.1, 504.4 | |
| | Processor µs a task | 2138, 2073, 2115 | |
| `thousand` cold | ms | 38906.0, 37398.3, 38258.8 | 42158.1, 39461.3, 38782.8 |
| | Against the free farm | 0.996, 1.005, 1.037 | 1.079, 1.060, 1.052 |
| | Against the bound | 1.149, 1.163, 1.132 | 1.245, 1.227, 1.147 |
| | Moved, MB | 5256.9, 4901.4, 4728.7 | 5387.5, 4706.4, 4590.0 |
| | Everyday p99, ms | 256.2, 196.6, 338.0 | 1038.8, 196.0, 239.1 |
| | Processor µs a task | 16628, 15893, 15739 | 19788, 16386, 14576 |
| | Attempts | 21870, 21653, 21891 | 21783, 21594, 21856 |
| `thousand` warm | ms | 34588.5, 32778.3, 34445.8 | 35415.0, 34605.4, 35825.7 |
| | Against the free farm | 0.885, 0.881, 0.934 | 0.906, 0.930, 0.971 |
| | Against the bound | 1.022, 1.019, 1.019 | 1.046, 1.076, 1.060 |
| | Moved, MB | 2804.9, 2492.0, 2452.2 | 4715.7, 4132.4, 3945.1 |
| | Everyday p99, ms | 258.8, 165.4, 289.4 | 1376.9, 430.2, 237.5 |
| | Processor µs a task | 13388, 12711, 12280 | 14376, 11689, 11352 |
| | Attempts | 21737, 21537, 21763 | 21846, 21692, 21848 |

The cold everyday p99 on `box` is worse in all three pairs, [because of lookups for reuse](slowest-jobs.md#box-a-cold-builds-first-half-second).
The warm build's 560 to 600 extra attempts [were handed back](hints.md#attempts-that-were-handed-back), which has since been fixed.

## Before and after the renaming

`bench/run.py release tiny warm chain` on seeds 71201 to 71203, in turn, on a 32-core virtual machine. Its host was badly contended during the run marked †.
7aa9a23 already has the pure scheduler and the new folders, so this does not time those. `chain` gained from [early assignment](cost.md).

| Run | Figure | 6b6c07f | 7aa9a23 |
|---|---|---|---|
| `box` cold | ms | 31228.9, 30721.6, 31516.9 | 41738.3†, 30744.8, 31612.8 |
| | Against the free farm | 1.084, 1.061, 1.063 | 1.448†, 1.062, 1.066 |
| | Against the bound | 1.150, 1.128, 1.131 | 1.537†, 1.129, 1.135 |
| | Moved, MB | 2648.8, 2637.3, 2820.8 | 2652.4†, 2658.1, 2833.8 |
| | Everyday p99, ms | 133.7, 153.0, 147.7 | 421.0†, 157.3, 173.1 |
| | Processor µs a task | 37821, 37671, 38526 | 40708†, 37801, 38792 |
| | Attempts | 21662, 21663, 21724 | 21647†, 21663, 21719 |
| `tiny` | ms | 730.2, 615.9, 631.4 | 1282.8†, 622.7, 643.6 |
| | Processor µs a task | 311, 252, 276 | 439†, 270, 283 |
| | Moved, MB | 0.0, 0.4, 0.0 | 0.4†, 0.4, 0.4 |
| `tiny`, warm | ms | 710.1, 623.6, 654.7 | 1143.8†, 596.5, 689.9 |
| | Processor µs a task | 287, 282, 245 | 396†, 271, 285 |
| | Moved, MB | 0.4, 0.4, 0.0 | 0.4†, 0.0, 9.1 |
| `chain` | ms | 2423.7, 2327.7, 2252.8 | 5173.6†, 2713.8, 2527.0 |
| | Processor µs a task | 4125, 3934, 3809 | 7926†, 4034, 3628 |
| | Moved, MB | 10.1, 8.8, 8.9 | 9.9†, 10.0, 0.0 |

## In turn with `d42fcdc`

Seeds 1 to 3 on a 32-core virtual machine that ran nothing else, though its host was contended: `bench/run.py release warm tiny chain`, and
`bench/run.py release warm --profile thousand`. The baseline's figures are in [the older table](figures-at-d42fcdc.md#the-table).

| | `14b12ad` | `d42fcdc` |
|---|---|---|
| `box`, cold, against the free farm | 1.141, 1.148, 1.106 | 1.075, 1.146, 1.154 |
| Warm | 1.105, 1.103, 1.118 | 1.073, 1.201, 1.061 |
| `thousand`, cold | 1.136, 1.108, 1.194 | 1.135, 1.101, 1.126 |
| Its everyday p99, s | **4.5, 1.1, 1.7** | 0.8, 0.6, 0.2 |
| Its processor time for a task, ms | **21.3, 20.5, 21.2** | 19.5, 16.9, 16.5 |
| `thousand`, warm | 0.888, 0.865, 0.952 | 0.949, 0.893, 0.965 |
| Its everyday p99, s | 0.19, 0.40, 0.30 | 1.52, 0.53, 0.44 |
| Moved then, GB | 2.5, 2.5, 2.5 | 4.1, 4.2, 4.2 |
| `tiny`, s | **0.76, 0.86, 0.88** | 0.71, 0.69, 0.47 |
| `chain`, ms a step | **3.4, 3.8, 4.0** | 2.3, 2.7, 2.1 |

Builds take as long as they did. **The rows in bold have got worse.** For `tiny` and `chain` the likely cause is that each task is now looked up in a
reuse store that is on other nodes' disks ([cost](cost.md)). The cold everyday p99 was not traced.

## Reads without hints

These ran on 12 four-core virtual machines with 120 nodes of 6 slots, round trips of 2 to 3 ms, and `thousand`'s sleeping tasks. Each figure is one
cold run, and every answer was right. The processors differ by up to twofold. Make a workload with `bench/generate.py NAME --profile thousand --tasks N`
(`release` with `--background-per-s 10`), and run `kiln bench replay FILE --compute sleep --no-hints --json`.

| Run | Target | Against the free farm | Against the bound | Never read, of moved, MB | `7fb9db6` |
|---|---|---|---|---|---|
| `package`, 50,000 tasks | 1.15x | 1.08†, 1.08 | 1.19†, 1.19 | 0 of 2,230 | 4.01x |
| The same with `--disk 256MiB`, for 1.1 GB of results | 1.15x, plus the link's time for 870 MB | 1.16†, 1.17 | 1.28†, 1.28 | 0 of 2,235 | |
| `release`, 2,400 tasks | 1.10x | 1.04†, 1.04, 1.08 | 1.04†, 1.07, 1.22 | 4†, 0, 0 of 500 to 680 | 1.09x |
| `sources`, 2,400 tasks | 1.10x | **1.13**, **1.10**, 1.08 | 1.35, 1.26, 1.31 | 290 to 337 of 1,900 | 1.05x, with another seed |
| `sources`, 9,600 tasks on 480 nodes | 1.10x | **1.87** | 2.05 | 1,737 of 10,899 | |
| `farm`'s `release` for 120 nodes (`bench/locality.py`) | | 1.11† | 1.20† | 12 of 9,745 | |

The code is `d9a6a63`, or a slightly earlier one where marked †. At the 200 MB a second that one of these machines was seen to send, 870 MB adds 0.11 to that target.

**`sources` is a miss.** Each node's first six compiles wait 1.3 to 1.7 s for their headers, while ten nodes share four processors that are 70 to 95% busy and one
machine sends the common headers as fast as it can. With 40 nodes on a machine they wait 13 s. [The journal](read-ahead.md) has what was tried.

| Listing a cold tree of 500,000 files, s | Target | On 4 such machines | Of which the guest computes | `7fb9db6`, on 12 |
|---|---|---|---|---|
| In one folder (`kiln bench put --files`) | 2 | 1.4, 1.5, 1.2 | 0.8 to 1.3 | 6.6 |
| In 26,000 folders (`bench/folders.py`) | 2 | **2.4**, 1.9, 1.8 | 1.1 to 1.7 | |
| In 111,000 folders (`bench/folders.py --small`) | 2 | **3.6, 3.3, 2.9** | 1.4 to 2.0 | 133 |

That is all of `kiln run testing/guests/probes count_files TREE`, with the module already built and on the nodes. The rest is waiting for the tree's nodes, a level at a time.

## Bytes moved

A tenth of the `farm`: 100 nodes on ten four-core virtual machines, with the farm's tasks and data for each node, and tasks that sleep. Each
figure is one run at `cecef8f`, and every answer was checked and right. *Percent* is what moved beyond twice the outputs, as a share of the
bytes read. The targets are 60 cold and 25 warm. *In order* is the same build, changed so that no task overtakes another or waits for a node.

| Run | Read, GB | Moved, GB | Percent | Against the free farm | Against the bound |
|---|---|---|---|---|---|
| `release`, seed 43: cold | 8.8 | 5.6 | 48 | 0.94 | 1.09 |
| Warm | | 1.6 | 2 | 0.87 | 1.02 |
| After a restart of every node | | 1.6 | 3 | 0.88 | 1.03 |
| With `--no-hints`: cold | | 8.5 | **82** | 0.96 | 1.12 |
| Warm | | 1.6 | 2 | 0.88 | 1.03 |
| After a restart | | 1.6 | 2 | 0.90 | 1.04 |
| In order, with hints: cold | | 8.0 | 75 | 0.96 | 1.12 |
| Warm | | 5.9 | 52 | 0.87 | 1.02 |
| `sources`, seed 5: cold | 6.5 | 2.3 | 21 | 1.19 | 1.36 |
| After a restart | | 0.9 | 0 | 0.92 | 1.05 |

    bench/locality.py workload release --nodes 100 --seed 43 --salt 0 > build.json     # then salts 1 and 2
    kiln bench replay build.json --ingest-part K/10                                    # once, on every machine
    kiln bench replay build.json --compute sleep --json > replay.json
    bench/locality.py judge build.json replay.json --nodes 100

A first build without hints misses because nothing says what its tasks will read. Seed 41 was worse in earlier runs: 51 and 54 cold, and 92
without hints. [The journal](locality.md) has those, and a model by which the full farm moves up to seven points more when cold.

**The whole farm,** at `a9ab2e1`: 1,001 nodes on 91 four-core virtual machines, with `--slots 6 --disk 2GB --memory 1GiB`. All runs were on one cluster, in this order.

| Run | Read, GB | Moved, GB | Percent | Time, s | Against the free farm | Against the bound | Everyday p99 over bound, s |
|---|---|---|---|---|---|---|---|
| `release`, seed 41: cold | 78.5 | 53.6 | 51 | 38.4 | 1.00 | 1.14 | 1.4 |
| Warm | | 16.7 | 4 | 36.1 | 0.94 | 1.07 | 0.6 |
| Seed 43, with `--no-hints`: cold | 79.3 | 81.7 | **86** | 44.6 | **1.21** | 1.40 | 3.0 |
| Warm | | 16.6 | 4 | 36.0 | 0.98 | 1.13 | 0.7 |
| Seed 47: cold | 74.0 | 53.0 | 53 | 38.3 | 1.04 | 1.12 | 1.6 |
| Warm | | 17.0 | 4 | 36.1 | 0.98 | 1.06 | 0.8 |
| After a restart of every node | | 17.2 | 4 | 36.4 | 0.99 | 1.07 | 1.1 |
| `sources`, seed 49: cold | 72.6 | 31.2 | 30 | 32.4 | **1.21** | 1.39 | |

## Order

Times are against `bound_ms`, with `--profile thousand --jitter 0.2`, on 12 four-core virtual machines. `release` had 1,008 nodes
of 6 slots. Each figure is one run, and every answer was right. `bench/table.py order order-sources` runs these rows on one machine.

| | Target | With read hints | With `--no-hints` |
|---|---|---|---|
| `release`, cold | | 1.313 (a), 1.117, 1.080 | |
| Warm | 1.05 | 1.026 (a), 1.026 | **1.181** (a), 1.045 |
| Warm, after a restart of every node | 1.08 | 1.063 (a), 1.031 | **1.085** |
| `sources` on 96 nodes of 63 slots: cold, and with a new salt | | 1.496, 1.112 | |

(a) is 3ba9ea7, before results were read ahead and before urgent tasks could pass a crowd. In the run of 1.085, the critical task was
spawned after 0.9 s, and then waited 1.2 s for a slot and 0.4 s for data. With a new salt, `sources` spawned its critical task after 1.7 s, and
that waited 1.4 s for a slot. A task does not preempt its own job's shorter ones.

[The game](figures-at-de893528.md#a-real-game), on the same machines with 48 slots, took **162 s** cold: 1.30x its work per slot, where the target is 1.20x.
Its slowest file is small, and started at 51 s. With a new flag for ScummVM's 4,684 files it took 113 s, of which that file computed for 111.
[The journal](hints.md) has the rest.

## The slowest requests

Each figure is one run. *Ten machines* are eight-core virtual machines with 1,000 nodes, whose round trips took 2 to 5 ms. `bench/slowest.py` gave the causes.

| Run | Target | Kiln | What the miss waits for |
|---|---|---|---|
| Everyday p99 over bound, `farm` scaled to 120 nodes on twelve machines: cold, warm | 250 ms | **653, 299** | Fetching, beside the build's first tasks |
| The same for `thousand` on ten machines | 250 ms | **537, 563** | The same, and the leaders |
| The busy farm on ten machines: cold, warm | 250 ms | **2,144, 1,010** | Every step through a leader, in the first two seconds |
| The busy farm scaled to 150 nodes, on one shared machine: cold; warm | 250 ms | **276**, 230; **267, 410** | Slots. It was 2,909 to 3,059; 1,286 to 1,446 |
| Small jobs at 8,300 tasks a second on ten machines, **for 16 s only**: p99 | 50 ms | **352** | Twelve round trips, and the leaders' threads |
| The leader's machine, one of the ten, cut off: a new leader after | | 0.75 s | |
| That adds to the build; everyday p99 | 2 s; 2 s | **10.5 s; 6.0 s** | Running again what the machine had been running |
| A leader that runs a tenth of the time hands over after | 3 s | 1.8 s | |

The commands and the worse runs are in the journal: [slowest jobs](slowest-jobs.md), [failover](failover.md) and [leaders](leaders.md#a-leader-that-is-starved).

## Kiln's own processor time

All four targets are missed, and tasks cost more than at `d42fcdc`. [The journal](cost.md) has the profiles and what was tried. Every answer was right.
† is a 32-core virtual machine that ran nothing else but whose host was contended, at `7b0aa95`. The rest ran in turn with `d42fcdc` on a busy one.

| | Target | Kiln | `d42fcdc` | Command |
|---|---|---|---|---|
| A gigabyte moved, both ends, s | 3 | **7.9, 5.1, 4.8**† | 7 to 11, in earlier runs | `bench/data.py cost --nodes 8 --scale 0.1` |
| A task of `thousand`, cold, ms | 6 | **16.5, 16.6**; **24.0**† | 12.7, 12.7 | `bench/run.py release warm --profile thousand` |
| The same, warm | 6 | **13.7**† | | |
| `short` | 1.30x | **1.82, 1.45, 1.46**; **1.79, 1.73, 1.67**† | 1.43 | `bench/builds.py short`, then `bench/run.py` |
| `files` on `thousand` | 1.15x | **1.18**† | 1.48, in an earlier run | `bench/builds.py files --profile thousand`, then `bench/run.py` |
| `tiny`, s | | 0.68, 0.66, 0.70 | 0.64, 0.54, 0.51 | `bench/run.py tiny` |

Over two fifths of a gigabyte's cost is the kernel clearing new pages for the cache. A task's cost is some 30 messages and the handshakes for its
connections. `short` is bound by processors, with a flat profile. The figures below are older.

| All nodes together, in the table's runs | Kiln | Baseline |
|---|---|---|
| A task of `tiny`, µs | 202, 185, 247 | 609, 588, 614 |
| A step of `chain`, ms | 3.3, 3.1, 4.1 | 3.6, 3.4, 4.6 |
| A task of a cold `thousand` `release`, with its guest's reading and hashing, ms | 20, 15, 16 | 46 to 52 |
| The same, warm | 14, 11, 12 | |
| An empty task of a small job on 1,000 nodes, ms; one run | 1.5 | |

| Seconds for a gigabyte, at `02c6c81` | All nodes together | The client |
|---|---|---|
| `kiln put` of a file, with its two copies | 18.0, 8.1, 9.4 | 7.1, 6.5, 7.4 |
| `kiln get` of it | 2.9, 2.3, 2.8 | 6.3, 2.5, 3.0 |
| Moved from one node to another's cache, both ends together | 11.0, 7.0, 7.4 | |

That is `bench/data.py cost --nodes 8 --scale 0.25`, with a file of 2 GB. It counts the kernel's time too. The first run was that
machine's first large write.

## 6,000 nodes

100 one-slot nodes on each of 60 four-core virtual machines, with four shards. [The journal](six-thousand.md) has the commands and each run.

| | Target | Kiln | `d42fcdc` |
|---|---|---|---|
| Ready after a simultaneous start, s | 60 | 17 | No leader after three minutes |
| `release`, cold, against the free farm | 1.15x | 1.01, 1.15, **1.20**, 1.01 | |
| The same, against the bound | | 1.15, 1.32, 1.36, 1.14 | |
| Its everyday p99 over bound, s | | 3.7, 3.2, 6.0, 3.9 | |
| The mass cancel is acknowledged in, ms | 500 | **1,070**; all had stopped by then | |
| Healthy nodes that a leader's death cost their attempts | None | **681**, though most were idle. The build took 1.13x | |

A leader's main thread is half busy with renewals alone, and a new leader needs about 6 s for its 12,000 handshakes.

## Space under repeated edits

    bench/data.py edits --nodes 4 --set store.hold_ms=1000

200 MB gets ten edits before each upload, and only the newest version is kept. The figure is the most that was stored at any time in the first
and the last tenth of the run, as a multiple of three copies. The target is 1.5. Before [compaction](compaction.md) the first row reached about 8.7, and was still growing.

| What is edited | More flags | Uploads | First tenth | Last tenth | Sent each time |
|---|---|---|---|---|---|
| One file, 100 bytes an edit, two runs | | 1,500 | 1.14, 1.15 | 1.09, 1.09 | 0.28% |
| The same, 100 KB an edit | `--uploads 400 --edit-bytes 100000` | 400 | 1.18 (1.19 later) | 1.16 | 0.97% |
| A folder of 5,000 files | `--files 5000 --set store.hold_ms=300` | 1,500 | 1.15 | 1.07 | 0.22% |

Garbage lasts a few periods of the collector, so these runs shorten the period to a few uploads. At the default of two minutes, uploads at this
rate would keep several hundred versions' edits at once. An earlier run of the folder, on an overloaded machine, stopped at an `unpin` that failed; its error was not recorded.

    bench/run.py release --nodes 3 --slots 2 --tasks 5000 --edits --set store.hold_ms=2000

This uploads the file each second, with 2% of it replaced, while a release runs. Each row is eight runs, in turn, on four eight-core virtual machines.

| | Mean latency, s | Range | Nodes' processor time, s |
|---|---|---|---|
| With the default period, so that nothing is collected or compacted during the run | 41.2 | 37.6 to 43.3 | 269 |
| Collecting and marking every 2 s, with `store.compact=false` | 41.6 | 37.8 to 44.6 | 273 |
| Compacting too | 41.5 | 37.5 to 43.6 | 274 |

That is 0.8% more, against a target of 3%. Neighbouring runs on one machine differed by -2.3% to **+3.1%**. It has not been measured on a large cluster.
