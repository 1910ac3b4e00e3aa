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
