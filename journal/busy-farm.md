# A busy farm

All earlier figures came from one release on a farm that was mostly idle. *Busy* is `release --profile thousand --background-per-s 2000` with eight shards: 8,144 everyday jobs in 20 s, which would fill 70% of 6,000 slots.

## Where the time went at f5ca8c1d

These were measured independently. The 32 replicas were on eight four-core virtual machines, 6,000 nodes of one slot on 60 more, and the client had eight cores. Tunnels between the machines took about half of the processor time that was used, so they are slow machines.
Tasks sleep in place of computing. `bench/check.py` judged every job, and `bench/where.py` made the rows, with seed 95001.

**The limit** is the release's longest chain, 32.1 s. Its computing would fill the slots for 9 s and the everyday jobs' for 14 s, so both fit beside that chain.

| | Cold | Warm | Warm and busy |
|---|---|---|---|
| **The release, s; against its limit** | **35.3; 1.10x** | **33.6; 1.05x** | **60.7; 1.89x** |
| Everyday jobs over their limits: median; slowest 1%, s | 0.35; 2.3 | 0.23; 1.4 | **14.4; 39.8** |
| Leaves are spawned: half of the machines; 90%; the last, s | 1.7; 1.8; 1.8 | 0.6; 0.6; 0.6 | 0.6; 0.6; 0.6 |
| Leaves have begun to compute | 9.7; 11.4; 12.8 | 23.9; 27.8; 28.8 | 30.4; 30.9; 31.2 |
| Leaves have ended | 28.1; 32.6; 34.2 | 27.0; 31.7; 32.2 | 43.5; 54.3; 59.5 |
| Parents have ended | 27.6; 33.4; 35.2 | 27.5; 32.5; 33.6 | 43.3; 55.4; 60.7 |
| Up to the leaves' 90%: slots that the release held | 29% | 30% | 17% |
| Workers' processors: programs; kernel; disk; the host; idle | 7; 17; 1; 8; 67% | 6; 15; 1; 8; 70% | 14; 25; 1; 8; 53% |
| Replicas' processors | 12; 20; 2; 5; 61% | 13; 21; 2; 5; 60% | 21; 32; 2; 9; 36% |
| The median worker machine: MB/s sent; disk busy | 4; 3% | 2; 2% | 4; 3% |
| A leaf waits for a node: median; slowest 1%, s | 3.5; 8.1 | 5.1; 20.3 | 13.6; 29.3 |
| It waits for data | 0.12; 2.4 | 0.00; 0.40 | 0.05; 1.5 |
| The critical path waits for: a slot; data; being placed again; storing and commits, s | 3.6; 2.0; 0; 0.4 | 1.2; 0.3; 0; 0.2 | **27.6**; 0.3; **19.3**; 0.2 |
| The last six machines' last leaves: computing; waiting for a node; for data, s | 30.2; 0.4; 0.8 | 30.6; 0.4; 0.0 | 29.3; **25.7**; 0.1 |
| Attempts, for 20,001 tasks | 20,214 | 20,151 | **26,736** |

The busy farm's last machines had the same long tasks as the quiet farm's, but those had waited 26 s for a node. Machines mostly waited, so the fault was in how they coordinate.

| Run | Releases, s | Their attempts for each task | Everyday: median; slowest 1%, s |
|---|---|---|---|
| Busy, as above | 60.7 | 1.34 | 14.4; **39.8** |
| Busy again | 79.7 | 1.35 | 3.3; **30.8** |
| Busy, and shard 0's leader, which led the release, is killed 7 s in | 78.6 | 1.46 | 3.8; **39.9** |
| `rush`: ten releases, which need 96 s of the whole farm | The last ends at 143 | **1.50** | 2.2; **32.9** |
| `rush` again | 118 | 1.14 | 0.9; 6.2 |
| A quarter as busy, and the disk of shard 0's leader does 200 operations a second | 34.9 | 1.02 | 0.7; 3.6 |
| A quarter as busy, and that machine loses 5% of its packets | 34.4 | 1.03 | 0.7; 3.6 |

Nearly every extra attempt was released: assigned, taken back and assigned again. One machine led two shards and was 3% idle, while another led none. Workers logged 20,878 waits for shard 0 to check a quota.

On one machine of 32 cores with 1,000 nodes, the busy release took 136 to 169 s with 1.9 to 2.3 attempts a task. At a5f5ea1a it took 65 to 91 s, with 1.08 to 1.15.

## The questions for separate machines

One machine cannot answer these. It cannot run 6,000 nodes, and at 1,000 its cores are the limit, so that times only follow the cost of a task.

1. After the changes to places, sessions, leases, quotas and leaders, where does a busy release's time go on 6,000 nodes, and how many attempts does a task take?
2. What does the death or the starving of its leader then cost?
3. Did `rush` or the quiet farm pay for those changes?
4. Before those changes: did the fixes for racks, timers and reserved children alter the table above, and why do the longest tasks wait?

## Before the changes, at 175b2d96

This answers the fourth question, with seed 96001 on other machines of the same sizes. It took 47 core-hours. Every answer was right.

| | Cold | Busy | Busy again |
|---|---|---|---|
| The release, s; against its limit of 31.6 | 34.9; 1.11x | 84.6; 2.68x | 62.6; 1.98x |
| Everyday jobs over their limits: median; slowest 1%, s | 0.33; 1.3 | 24.4; 57.2 | 4.7; 43.9 |
| Attempts a task | 1.02 | 1.39 | 1.35 |
| Processor time a task, ms | 58 | 79 | 55 |

So the fixes changed little. The first busy run's median everyday job spent 23 s in storing, with 12,099 logged waits for shard 0. In the second, whose users were known, it spent 1.4 s.

In the second, the slowest everyday jobs spent 29 of their 44 s in attempts that were later released. The release got about 400 starts a second, and several of its longest leaves were first assigned after 30 s, last of all.
The replicas' machines that led a shard were 73 to 96% busy. Workers spent 893 processor-seconds on sessions, and 159 on guests.

## The changes

Each has an entry of its own: [promised places](places.md), [leases apart from the leader's loop](late-leaders.md), [lasting sessions](lasting-sessions.md), [shard 0 off the path](shard-0-off-the-path.md), [leaders by trial](leaders-by-trial.md), [fewer calls](cost-of-a-busy-task.md) and [the commit gap](commit-gap.md).
They ran on separate machines only together, so these figures do not say what each gains there. The commit gap has not been timed by itself at all.

## Half-way, at 6c5badbd

This build had no commit gap, and raised its control threads' priority, which was [later removed](late-leaders.md). It took 46 core-hours.

| One run each | The release, s | Everyday: median; slowest 1%, s | Attempts a task |
|---|---|---|---|
| Cold | 34.6 | 0.18; 1.4 | 1.005 |
| Busy | 47.8 | 1.7; 17.9 | 1.011 |
| Half as busy | 35.4 | 0.57; 8.3 | 1.003 |
| `rush` | The last ends at 126 | 0.46; 3.1 | 1.005 |

All the long leaves were now assigned in the first 3 s, but the critical one then sat suspended for 16 s. So urgent tasks became the last victims.

## Where the time goes at baa399a3

The method and the limit of 31.6 s are as above, with seed 96001. It took 127 core-hours. Every answer was right, and no healthy node was lost.

| | Cold | The first busy run | The second |
|---|---|---|---|
| **The release, s; against its limit** | **34.7; 1.10x** | **46.5; 1.47x** | **38.6; 1.22x** |
| Everyday jobs over their limits: median; slowest 1%, s | 0.17; 1.5 | 1.0; **12.2** | 0.97; **17.7** |
| Leaves are spawned: half of the machines; 90%; the last, s | 1.4; 1.4; 1.4 | 0.9; 0.9; 0.9 | 1.5; 1.5; 1.5 |
| Leaves have begun to compute | 10.2; 10.9; 12.1 | 38.1; 38.8; 40.2 | 33.7; 33.9; 34.0 |
| Leaves have ended | 28.2; 33.0; 33.5 | 39.0; 40.2; 45.9 | 34.1; 35.0; 36.5 |
| Parents have ended | 27.7; 33.4; 34.6 | 39.3; 41.8; 46.4 | 34.5; 36.4; 38.5 |
| Up to the leaves' 90%: slots that the release held | 28% | 23% | 26% |
| Workers' processors: programs; kernel; disk; the host; idle | 7; 16; 0; 3; 74% | 11; 20; 0; 2; 66% | 12; 22; 0; 3; 63% |
| Replicas' processors | 14; 19; 1; 2; 64% | 25; 33; 1; 4; 37% | 28; 35; 1; 4; 33% |
| The median worker machine: MB/s sent; disk busy | 4; 1% | 4; 2% | 5; 3% |
| A leaf waits for a node: median; slowest 1%, s | 3.6; 8.0 | 22.9; 35.9 | 25.8; 31.1 |
| It waits on its node, or is suspended: slowest 1%, s | 0.4 | 16.9 | 16.4 |
| The critical path waits for: a slot; data; being placed again; storing and commits, s | 1.1; 1.3; 0; 0.5 | **13.8**; 0.4; 0; 1.2 | **23.2**; 0.1; 0; **6.6** |
| The last six machines' last leaves: computing; waiting for a node; on it, s | 30.6; 1.0; 0.3 | 22.4; 15.1; 3.5 | 17.5; 12.3; 2.5 |
| Attempts a task | 1.005 | 1.003 | 1.006 |

The last machines were last because their leaves had waited for a node, and no longer because they had started again.

Here is every busy run, in order. Four of the first seven were meant to have a fault, but the script that strikes could not read the farm, so they are plain runs. The farm was then made again with its replicas on machines of eight cores.

| Replicas' machines | The release, s | Everyday: slowest 1%, s | Attempts a task | Processor time a task, ms |
|---|---|---|---|---|
| Four cores | 46.5, 38.6, 46.7, 43.1, 33.8, 45.6, 42.1 | 12.2, 17.7, 25.6, 22.2, 11.3, 26.7, 9.5 | 1.003 to 1.013 | 33 to 38 |
| The same, and the release's leader is killed about 7 s in | 47.0 | 23.2 | 1.014 | 37 |
| Eight cores | 33.8, 40.2, 33.3 | 2.9, 2.2, 2.0 | 1.010 to 1.015 | 31 to 33 |

On four cores, `rush` ended at 122 s, with an everyday p99 of 3.9 s and 1.004 attempts a task. On eight, the cold run took 34.7 s, with a p99 of 1.2 s.

## On 1,000 nodes of one machine

These ran in turn on 32 quiet cores, cold, with seeds 97100 to 97102. Every answer was right. The free farm takes 41, 39 and 37 s.

| | f5ca8c1d | baa399a3 | Target |
|---|---|---|---|
| The release, s | 234, 157, 127 | 89, 65, 56 | 48 |
| Everyday p99, s | 194, 118, 90 | 52, 33, 14 | 2 |
| Attempts a task | 2.79, 1.97, 1.89 | 1.02, 1.00, 1.00 | 1.05 |
| Processor time a task, ms | 101, 64, 52 | 33, 22, 19 | 12 |
| `tiny` on 8 nodes, s | 1.17, 1.04, 1.00 | 1.24, 1.18, 2.53 | |
| `chain`, s | 3.19, 3.31, 2.76 | 3.45, 2.97, 6.49 | |

`tiny` may have become a tenth slower. The last run's host kept its processors waiting five times as long as in most others, which probably explains its two figures.

## What stands in the way

- **The release's leader is short of processor time.** In the third busy run its shard's median everyday job took 22 s, where the other shards' took 5 to 7. Its four-core machine was 92% busy or taken by the host, and Kiln's threads had under half of it. With eight cores, the p99 fell from 9 to 27 s to 2 to 3 s. On those machines a leader's main thread used at most 0.75 of a core, and at least two cores stayed idle. So the next step is fewer messages for each task, and small jobs' commits ahead of a release's.
- **A task still costs 19 to 33 ms on one machine,** so those 32 cores are full. Looking up only the tasks that are about to be placed, cheaper cold fetches and pack reports were not tried.
- **`rush` and the quiet p99 did not meet their targets,** and nothing was aimed at them. At 6c5badbd, `rush`'s last release waited 91 s for a slot for its longest leaf.
- **Not run on this code:** a starved leader or twice the farm's load at this size, full-size data on 1,020 nodes, the two small reproductions on quiet cores, and workloads of other shapes.
