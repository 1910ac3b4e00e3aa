# Format 10 on 1,000 nodes and 25 machines

## The questions

One machine cannot answer these. Its 32 cores are crowded by 1,000 nodes, it cannot be cut off from itself, and a rolling upgrade has only been tried on eight nodes.

1. Can 1,000 nodes go from `91f6ce3` to `f6924c3` while they build, with no failed job and at most 10 s added?
2. What do `release`, `rush` and `hot` take when processors are not short, and what do they wait for?
3. Does a build survive the death of a leader whose shard is moving a replica?
4. Does a mass cancel keep its deadlines, and what does it cost to cut a machine off for 30 s?
5. Do the new health checks quarantine healthy nodes, or take shards from healthy leaders?
6. Added once the first had missed: does `finish_tasks_ms` make a restart free?

No job failed, and every checked answer was right. Four targets were missed: **the upgrade added 40 s and 25 s** to the two builds during which workers restarted,
the everyday p99 is 0.5 to 1.1 s, a build's task takes 17 to 21 ms of processor time, and `hot` at its full size takes 1.65 times its bound.

## Method

This was measured independently, with release builds. Each row is one run.

- 25 virtual machines (AMD EPYC, 8 cores, 32 GiB) had 40 nodes each, and another had the client. Their traffic goes through tunnels that use their cores, with round trips of about 2 ms
  and an MTU of 60,000. Such machines' speeds vary by up to a factor of two. It all took 86 core-hours.
- `bench/farm.sh plan PLAN 40 HOST... -- --slots 6 --shards 4 --disk 600MB` made the farm with `91f6ce3`, and `TRACE=1 bench/farm.sh start` ran it. The 16 replicas were on 16 machines, and had slots.
- Workloads have `--profile thousand` unless a row says otherwise, so tasks sleep in place of computing. `bench/run.py` checked the answers, or its checker did on back-to-back replays.
- One farm served every run, in this file's order, except that `hot` at full size and then `finish_tasks_ms` came last. So a *cold* run of `f6924c3` has new data and tasks, but a compiled module and open connections.
- From the middle of `rush` on, `kiln status` ran about every six seconds.

## The rolling upgrade

All are `release` with seed 81001, a new salt each, and the old client. Each has 344 jobs and 21,724 tasks, and its bound is 31.4 s.

| The farm | Seconds | Everyday p99, ms | Attempts |
|---|---|---|---|
| Old, cold | 39.6 | 814 | 21,770 |
| Old, warm | 32.7, 32.3 | 814, 178 | 21,746, 21,729 |
| The 16 replicas' nodes restart together, 6 s in | 32.5 | 3,374 | 22,005 |
| 984 old workers under new leaders | 32.9 | 770 | 21,743 |
| 15 machines restart, one every 3 s; one of their nodes gets SIGKILL | **72.4** | 6,942 | 22,697 |
| 321 old workers are left | 32.5, 32.8 | 652, 600 | 21,728, 21,752 |
| The same, beside a new client's builds | 32.5, 32.5, 32.7, 33.0 | 433, 632, 165, 391 | 21,732 to 21,749 |
| The last 8 machines restart, one every 4 s | **57.2** | 4,025 | 21,779 |

Two machines restarted between builds. A machine's nodes got SIGTERM together, once `kiln cluster wait` had returned for the machine before. That took 1.3 to 3.2 s, and the nodes stopped within 0.7 s.
The replicas' nodes took up to 2.3 s to stop, and every shard had a new leader within 3.3 s of the signal.

**The miss is long tasks that start again, and then again.** `kiln why` gives 40.3 s of the 72.4 to restarts. In both slow builds the critical task was handed back, was placed within 6 ms
on a node that was still to be upgraded, and was handed back once more:

| Build | The task's length | First attempt, released after | Second, released after |
|---|---|---|---|
| 72.4 s | 30.6 s | 10.4 s | 29.6 s |
| 57.2 s | 22.3 s | 16.5 s | 17.2 s |

A leader knows each node's wire version. If it placed a released task on an upgraded node, these two would have lost 10 and 16 s, not 40 and 34. That was not tried.

`finish_tasks_ms` avoids the loss, but `91f6ce3` does not have it, so it cannot help this upgrade. With it at 60,000 on `f6924c3`, one machine was restarted 12 to 16 s into each of three warm builds of seed 81004.
They took 34.6, 34.1 and 34.3 s, against 34.2 undisturbed, with everyday p99s of 565, 184 and 438 ms. The machines took 15, 18 and 20 s to stop, so 25 would take about eight minutes.
This is a much gentler test, since one machine seldom has the critical task.

At the end, both clients got back the 50 MB that the old one had put before the upgrade. `kiln join` gave the same digests for two builds from before it, and two from during it.

Mistakes in the test's own scripts shaped that table. The second warm run was meant to have the upgrade, and the client was stopped after a third before that was checked, so it has no row.
The workers' restarts began one build late, and stalled for four minutes with 321 left. The stall went unnoticed at first, so the new client's first runs shared a mixed farm with the old client's builds.
Those were right too: `release` with seed 81002 took 35.4 s cold and 34.4 s warm (1.07 and 1.04 times the bound; p99 790 and 619 ms), and `hot` with seed 81003 took 21.6 s (1.06).

## All nodes on `f6924c3`

These are `bench/run.py WORKLOAD --profile thousand --cluster PLAN --why --seed SEED`.

| Run | Seed | Seconds | Ratio | Everyday p50; p99, ms | Attempts a task | Processor time a task, ms | GB moved |
|---|---|---|---|---|---|---|---|
| `release`, cold | 81004 | 36.1 | 1.08 of the bound; target 1.10 | 76; **650** | 1.002 | 20.5 | 5.1 |
| `release`, warm | 81004 | 34.2 | 1.03 of the bound | 79; **496** | 1.001 | 19.1 | 2.4 |
| `hot` | 81005 | 21.2 | 1.04 of the bound | | 1.000 | 30.3 | 2.7 |
| `rush` | 81006 | 118.1, its slowest release | The last ends at 0.98 of the free farm; target 1.05 | 137; **1,113** | 1.040 | 17.3 | 42.4 |
| `hot --profile farm`: 8 GB | 81008 | 33.7 | **1.65** of the bound; target 1.25 | | 1.000 | | |

- The old release's cold run, at 1.26, had another seed and a farm that had just started. So it does not show a gain. Its tasks took 20.9 ms of processor time cold and 17 warm. The target is 5.
- In `rush` the slowest release took 1.04 times the median one. Over 15 s in its middle, the leaders' machines were 42 to 49% busy, and the others 13 to 36%.
- **Everyday jobs miss their 250 ms mostly outside the ledger**: before it has the job, or after the job's end. For the slowest, that was 350 of 621 ms cold, 331 of 507 warm, and 686 of 1,097 in `rush`.
  So the miss is not peculiar to one crowded machine. It was not traced further.
- The cold build's critical task queued for 2.2 s, and the warm one's for 0.2.
- The full-sized `hot` spent 10.0 s of its critical path fetching. The command's time limit cut its check short and lost its other figures, so its time is the ledger's. Its digest was then compared with `check.py`'s, and was right.

## Faults

The builds are warm ones of seed 81004, which take 34.2 s with no fault.

| Fault | Seconds | Everyday p99, ms | What happened |
|---|---|---|---|
| A follower of the build's shard is drained at 4 s, with `--grace 1s`. Its leader gets SIGKILL at 7 s, once the new replica is listed. | 35.2 | 1,006 | The new replica led 0.23 s later. The drain succeeded in 22 s, with the old leader still dead. |
| A machine is cut off for 30 s, from about 6 s in. It has 40 nodes, and leads a shard, but not the build's. | 34.2 | 1,555 | That shard had a leader within 0.9 s, and all four had given the machine up within 1.8 s. The farm was healthy within 7 s of its return. |

The cut left 49,007 packs short of a copy, and 33,765 still were after 25 s.

`bench/cancel.py` with seed 81007 was acknowledged in 245 ms. By all 25 machines' traces, the last attempt started 212 ms before that, and the last stopped 3 ms after it. Their clocks agree within tens of milliseconds.

## The health checks

All 1,000 logs, over 24 minutes, have no error, no panic, and no transfer of a leadership for ill health. Nodes were taken for lost only while they were being restarted, killed or cut off.

The only quarantines came just **after** the cut had healed. Of that machine's 40 nodes, 34 were quarantined by at least one shard "because many other nodes do not answer it", which was by then out of date.
All had left within 2.6 s of the healing, inside the documented 3 s.

During the full-sized `hot`, one `kiln status` said that the farm was degraded because its packs could not be counted in time.
Replicas' nodes logged 170 times that `reuse_bytes` was nearly spent, as these small disks invite.

## Not run

- More than 1,000 nodes, native commands, or a network with an ordinary MTU, on which the checks for large packets matter more.
- Cutting off the build's own leader, a cancel with silent nodes, and publications under faults.
- A whole upgrade within one build. At 3 s a machine it would outlast the build.
