# The released code on 1,020 and 6,000 nodes

## The questions

One machine cannot answer these: it cannot be cut off from itself, hold 54 GB three times, or run 6,000 real nodes.

1. On 1,020 nodes, where does a full-size release's time go, cold and warm, after [the changes for a cold start](cold-start.md)?
2. Do the promises hold through a mass cancel, a machine that is cut off for 30 s, and 5,000 tasks on one 8 GB snapshot?
3. On 6,000 nodes, how soon is the farm ready, and what do a cold release and an idle leader take?
4. Do [the changes for slow leaders](slow-leaders.md) make the death of a leader or of relays cheap, also on busy machines?

Every answer was right, no job of a replay failed, and the promises held. A leader's death was cheap three times out of three on quiet machines.
**On busy machines it still doubles a release's time, so those changes did not cure that.** Releases without a fault missed their targets for speed.

## Method

This was measured independently, with a release build of `b26215dd`. Each figure is one run, and no run is left out. It took 134 core-hours.

The machines were [as before](where-the-time-goes.md#method): the 32 replicas of eight shards on eight of four cores, the other nodes on 60 more, and the client on one of eight cores.
Traffic goes through tunnels that use those cores. Hosts took 5 to 15% of the machines' time on 1,020 nodes, and far more of some. Earlier figures are from other machines and seeds, so small differences mean nothing.

The farms had `--slots 6 --disk 1200MB` with `TRACE=1`, and then `--slots 1 --disk 250MB` with a third of the nodes transient. Workloads ran by `kiln bench replay --compute sleep`, and `bench/check.py` judged every job.

## A full-size release on 1,020 nodes

This is `release --profile farm --seed 91001`, with 54 GB, as the farm's first job, and then with `--salt 1`. `bench/where.py` made the rows.
It needs a `began_unix_s` in the report, which `kiln bench replay` does not print, so it was given the release's time of submission.

| | Cold | Warm |
|---|---|---|
| **The release; its limit, s** | **37.2; 31.7 (1.17x)** | **34.5; 31.7 (1.09x)** |
| The target; [at 658f6ddc](where-the-time-goes.md#at-658f6ddc-with-full-size-data) | 1.05x; 1.22x | 1.03x; 1.07x |
| Everyday jobs over their limits: median; slowest 1%, s | 0.33; 1.8 | 0.24; 1.1 |
| Leaves are spawned: half of the machines; 90%; the last, s | 2.3; 2.3; 2.3 | 1.3; 1.3; 1.3 |
| Leaves have begun to compute | 10.8; 11.7; 12.0 | 11.9; 13.2; 14.4 |
| Leaves have ended | 28.7; 33.2; 34.5 | 21.7; 31.8; 32.0 |
| Parents have ended | 28.5; 34.1; 37.0 | 22.2; 32.4; 34.4 |
| Up to the leaves' 90%: slots that were held | 27% | 28% |
| Workers' processors: programs; kernel; disk; the host; idle | 8; 17; 0; 6; 69% | 5; 9; 0; 5; 80% |
| The same in the first 5 s | 20; 38; 0; 9; 33% | 7; 10; 0; 8; 74% |
| A worker in those 5 s: MB/s sent; disk busy | 70; 8% | 7; 2% |
| Replicas' processors | 8; 14; 1; 10; 66% | 8; 14; 1; 9; 69% |
| A leaf waits for a node: median; slowest 1%, s | 4.0; 8.9 | 5.4; 11.0 |
| It waits for data | 0.40; 3.2 | 0.00; 0.75 |
| The critical path waits for: a slot; data; storing and commits, s | 1.1; 3.6; 0.35 | 0.7; 1.0; 0.27 |
| The last six machines' last leaves: computing; until spawned; waiting for a node; for data, s | 30.7; 1.1; 0.7; 1.1 | 30.6; 0.6; 0.5; 0.09 |
| GB moved; nodes' processor time, s | 55; 1,345 | 15; 756 |
| Attempts, for 20,001 tasks | 20,082 | 20,062 |

**The long tasks now start early.** The cold critical path waits 1.1 s for a slot, where it waited 4.4, and the last leaves wait 0.7 s for a node, where they waited 3.2.
Its wait for data rose from 2.7 to 3.6 s, and is now the largest part. The simulation had promised 1.10x on average and 1.13x at worst, which this run missed.

## The three failures, on 1,020 nodes

**A cancel while parents spawn.** `bench/cancel.py --profile thousand --seed 91003` cancelled a job of 25,821 tasks, which had started 19,248 attempts and reached every node.
It was acknowledged in 156 ms. By the traces, the last start was 145 ms before that, and the last stop 31 ms after. Clocks agree only within tens of milliseconds.

**Machines that are cut off.** `kiln-faults load --duration 170s --seed 91010 --users 64 --largest-result-bytes 300000` ran through three cuts of 31 s each, whose times came from probes of every cut link.
The first and the last cut off one worker machine of 17 nodes. The second cut off three of them, together with the machine that led shards 0 and 5.

- Every promise held, over 10,179 jobs that succeeded, 60,595 accepted attempts, 121,287 published names, 153,474 reads and 7,804 cancels. There were 92 zombie attempts.
- The slowest stop took 28 ms on a reachable node, and 6.1 s on an unreachable one, where 10 s is promised.
- The second cut came 11 s into a `release --profile thousand --seed 91004`. That took **44.4 s** against a limit of 31.9, with 10.9 s of its critical path in restarts, and an everyday p99 of 4.0 s.
- No node was lost but those that were cut off. As the second cut healed, leaders quarantined some of its nodes, and then let them back.

**5,000 tasks on one 8 GB snapshot.** `hot --profile farm --seed 91002` took **31.4 s, which is 1.54 times its limit,** where the target is 1.15. It made one extra attempt.
The tasks read 350 GB, and 87 GB moved between nodes, which is the size of 11 copies. The busiest node sent 441 MB, or 0.5% of that.
The critical task fetched for 5.1 s, and its 20.4 s of computing took 26.2 s with its hashing.

## 6,000 nodes

All nodes started within 7 s. **The farm was ready within 41 s,** with no node lost. That is an upper bound from the logs, since the script's own figure was lost. The last node moved to its relays after 28 s.

These are `release --profile thousand --seed 91005`, in this order, each with a new salt. The limit is 33.2 s. Killed replicas and relays were started again after 32 s.

| Fault | The release, s | Everyday jobs: median; slowest 1%, s | Extra attempts | The critical path's time in restarts, s | Healthy nodes lost |
|---|---|---|---|---|---|
| None, cold | **41.4 (1.25x)** | 0.27; 1.2 | 186 | 7.6 | 0 |
| Its leader is killed 5.0 s in | 34.6 | 0.36; 2.9 | 280 | 0 | 1 |
| The same, 5.4 s in | 34.8 | 0.33; 1.9 | 258 | 0 | 0 |
| Three relays are killed 5.5 s in | 34.8 | 0.24; 2.2 | 203 | 0 | 0 |
| Busy loops, and its leader is killed 7.9 s in | **67.5** | 0.77; **27.9** | 2,574 | 15.1 | **67** |
| Its leader is killed 6.4 s in | 36.1 | 0.30; 3.2 | 154 | 0 | 0 |
| Its leader's machine is cut off for 30 s, about 7 s in | 35.3 | 0.28; 2.9 | 148 | 0 | 0 |
| Busy loops only | **42.6** | 0.80; **13.2** | 346 | 0 | 0 |
| The 2,000 transient nodes are killed about 5 s in | 38.6 | 0.29; 4.9 | 2,274 | 5.9 | 0, in logs that drop lines |

No warm run was made without a fault. But each quiet failover ended within 3 s of the limit itself, so it met the target of 3 s more. Its everyday p99 met the target of 2 s once in three.
A killed leader's successor led within 0.4 s, and the one that was cut off was replaced in about a second.

- **The cold release missed its target of 1.10x by one task.** A leaf of 30.6 s was given to a node 1.3 s in, and released at 9.0 s to run on another. The next parent to end did so 5 s sooner. Why it stayed there so long was not traced.
- **An idle leader** took 0.16 to 0.26 cores, 290 to 450 MB and 650 to 930 descriptors, measured over 21 s after the fifth run. Only the descriptors meet the target of a tenth of `b2310fb`'s.

### A leader's death on busy machines

Six busy loops ran on each replica's four-core machine for 50 s, as when 3f3517c7 took [72.4 s with an everyday p99 of 30.1](slow-leaders.md#making-it-happen). That kill came 25 s in, so the two runs are not equal.

The successor led 0.4 s after the kill, on a machine that led another shard too. It kept the shard, but in its 42 s it never logged that most nodes were back.
Attempts were given up on 2,222 nodes. The root, the critical parent and its long leaf all began again 7 to 10 s after the kill, which suggests that leases ran out as before. That leaf then fetched for 17.4 s.

**One worker machine may have added to this.** Its host took 67 to 85% of its time during the run, and every healthy node that was lost in any run was on it. Whether the leaf fetched from it is not known.
It had only 136 of the attempts that were given up, so it does not explain those.

## Not run

- An older build on the same machines, and a second run of anything but the quiet failover.
- A cancel, `rush` or full-size data on 6,000 nodes; relays killed on busy machines; a paused leader.
- 10,000 nodes, 16 shards, and native commands.
