# The final code on 1,000 and 6,000 nodes

## The questions

One machine cannot answer these. It cannot be cut off from itself or hold 54 GB three times, its 32 cores are crowded by 1,000 nodes, and 4,000 never became ready on it.

On 1,000 nodes. Thirty machines are the fewest near 25 that divide into tenths and thirds.

1. Do the promises hold through a mass cancel, a machine that is cut off for 30 s, and 5,000 tasks on one 8 GB snapshot?
2. Do 1,000 transient nodes take work within 30 s? Does the loss of a transient third cost a release at most 10 s more than the lost work explains?
3. Does a release survive its leader's death while a replica is drained?
4. Does it survive the loss of a rack of a tenth, in under 1.2 times its usual time? How fast is the repair, against the links?
5. What do `release`, `rush`, `hot` and `sources` take at their full size, and what do they wait for?
6. Is the main job faster or slower than at `b2310fb`, on the same machines?

On 6,000 nodes, where nothing has run since `b2310fb`:

7. Does a farm of eight shards work at all? Every node has twice the sessions that it had then.
8. What are a cold `release`, `rush`, the everyday p99, a leader's death, an idle leader and a mass cancel, with and without silent nodes?
9. Can these machines hold 10,000?

No job failed, every run that ended had the right answers, and the promises held. Most targets for speed were missed. **On 6,000 nodes a leader's death cost more than at `b2310fb`,
and the 16 shards that such a farm gets by default took three minutes to become ready.**

## Method

This was measured independently, with release builds of `f1f9ceeb`. Each figure is one run, and no run is left out. It took 187 core-hours.

- 1,020 nodes of six slots were on 30 virtual machines of eight cores. 6,000 of one slot were on 60 of four. The client had a machine of its own.
  Traffic goes through tunnels that use those cores: an eight-core machine sent about 380 MB/s. Speeds vary, and hosts took 3 to 11% of the median machine's time, and up to two thirds of some.
- Farms were made by `bench/farm.sh plan PLAN EACH HOST... -- --slots SLOTS --shards 8 --disk 600MB`, with 1GB for 6,000, and ran with `TRACE=1`. `b2310fb` had four shards, as in its earlier runs.
- Workloads ran by `kiln bench replay --compute sleep`, with `--profile thousand` unless a row says `farm`. `bench/run.py`'s checker judged them, with digests that its oracle had worked out beforehand.
  `bench/strike.py` killed and paused nodes. Each machine's processor use was sampled every second.

## 1,020 nodes

The main job ran cold on a fresh farm each time, in turn, with seeds 82001 to 82003. The first pair was 20 minutes apart.

| | `f1f9ceeb` | `b2310fb` |
|---|---|---|
| Seconds | 35.8, 34.4, 34.7 | 35.1, 37.5, 34.9 |
| Against the bound | 1.10, 1.08, 1.09 | 1.08, 1.18, 1.10 |
| Everyday p99, ms | **997, 893, 827** | 1,111, 985, 629 |
| Attempts a task | 1.003, 1.003, 1.004 | 1.035, 1.028, 1.028 |
| Processor time a task, ms | **27.8, 26.5, 25.1** | 22.3, 22.6, 21.4 |

So it is as fast, for a fifth more processor time. Twice the sessions may explain that, but eight shards were not timed against four.
The slowest everyday jobs come in the first two seconds. In the first run they spent 403 of 1,026 ms fetching, and 249 queueing.

| Run | Seed | Seconds | Against the bound; target | Everyday p99, s | GB moved | What it waited for |
|---|---|---|---|---|---|---|
| `release`, `farm`, cold, in ten racks | 70812 | 39.9 | **1.19**; 1.05 | **2.5** | 62 | 6.5 s of the critical path was fetching. The median machine was 66 to 81% busy for 9 s, half of that in the kernel. |
| The same, warm | | 37.0 | **1.11**; 1.02 | **0.7** | 17 | 3.2 s was fetching, nearly all by parents. |
| `hot`, `farm` | 70812 | 33.4 | **1.64**; 1.15 | | 91 | Processors: the median machine was 94 to 98% busy for 8 s. On one, guests took 37% of that, the store's threads 41% and the tunnels 10%. |
| `sources`, `farm` | 70812 | 31.4 | **1.39**; 1.15 | | 41, with 19 never read | Its critical task queued for 9.1 s. |
| `rush` | 70813 | 113.6, the slowest | The last ends at 0.95 of the free farm; 1.05 | **1.1** | 39 | |

`rush` made 1.031 attempts a task, and its slowest release took 1.06 times the median. In `hot` no node sent over 0.4% of the bytes.
`b2310fb` had 1.13, 1.04, 1.54, 1.37 and 1.49 in these rows, on other machines and with no racks. Whether [fewer holders](racks.md#groups) slow the full-sized `release` was not tested.

### Faults

The first four ran beside `kiln-faults load --duration 130s --seed 82010`, with a timeline from probes of every link. Builds are warm ones of seed 82001, which took 34.0 s with no fault on the pool's farm.

| Fault | What happened |
|---|---|
| A cancel of 32,561 tasks, with attempts on every node | Acknowledged in 259 ms. The last start was 194 ms before that, and the last stop 30 ms before. |
| A cancel of 20,581, with 136 nodes cut off 3 s before | Acknowledged in 1.2 s. Nothing started later, and the last of those nodes' attempts stopped after 4.5 s. |
| Shard 2's leader's machine is cut off for 30 s | 33.9 s; everyday p99 2.4 s |
| The same for shard 0's | 33.6 s; 2.5 s |
| A follower of the build's shard is drained, and its leader is killed 6.5 s in | 33.9 s; 0.5 s. The drain succeeded in 23 s. |
| 340 transient nodes, with 2,155 attempts, are killed 4.1 s in | 36.3 s; 3.8 s. By `bench/pool.py`'s model the lost work explains 3.1 s. The farm stayed healthy, and forgot them in 18 s. |
| A rack of 102 nodes, with the build's leader, is killed 5.3 s into the warm `farm` release | 41.9 s, which is 1.13 times 37.0; 2.2 s |

Every promise held over the load's 1,259 jobs, 9,455 accepted attempts, 21,474 published names, 22,125 reads and 899 cancels. Only one of its attempts was a zombie, so that is a thin test of the fence.

The rack held 19.1 GB. Repair copied from 13 to 40 s after the kill, which is **0.7 GB/s, or 7% of what the links allow**, where the target is half. The machines were a quarter busy.
A steady 850 packs a second suggests that repair's own pacing is the limit, but that is a guess. One `kiln status`, 2 s after the kill, counted four unreadable packs. The next counted none, and they were not traced.

1,020 transient nodes joined a farm of 30 by `bench/farm.sh join`, while `bench/pool.py`'s tasks waited. The last had started a task 2.4 s after the first began to boot.

## 6,000 nodes

`b2310fb` ran afterwards on the same machines. Its figures in brackets are from its own earlier runs.

| | Target | `f1f9ceeb` | `b2310fb` |
|---|---|---|---|
| Ready after, s | | 32 | 24 |
| Cold `release`, seed 70814: s; against the bound | 1.10 | 38.9; **1.20** | 36.7; 1.13 |
| Its everyday p99, s; attempts a task | 0.25 | **2.8**; 1.01 | 3.3; 1.18 |
| Seed 70815 with its leader killed: s; everyday p99 | 3 s more; 2 | **60.9; 21.5** | 47.0; 7.7 |
| `rush`, seed 70816: against the free farm; attempts a task; slowest to median | 1.05; 1.05; 1.2 | 1.015; 1.040; 1.035 | (0.99; 1.63) |
| Its everyday p99, s | 0.25 | **4.9** | (8.5) |
| An idle leader: cores; MB; descriptors | A tenth of `b2310fb`'s | **0.41 to 0.47; 690 to 760; 15,100 to 15,500** | (0.5; 800; 15,100) |
| A cancel of 31,081 tasks is acknowledged, ms | 300 | **462** | (642) |
| With 180 nodes paused, 72 of them before it and the rest within 0.8 s | 2,500 | **2,634** | (8,000, with 129) |

After neither cancel did an attempt start, and all that could stop had done so before the acknowledgement. The paused ones stopped as they woke.

- **Leaders wait for processors.** Each shares four cores with 99 nodes. In the cold build, its leader's two control threads ran for 0.44 s a second, and waited for a core for 0.99.
  Half of the slowest everyday jobs' delay was queueing, and 3.7 s of the build's critical path was fetching. The same wait probably slows the cancels, which were not traced.
- **An idle leader** still has [two connections for each node](homes.md). Its machine was 38% busy, against 9% for another.
- **The killed leader's successor did not last.** The kill came at 8.6 s. The successor led from 9.8 s, stopped at 16.7, and led again from 18.9. Its machine was then 84% busy.
  The longest tasks started again at about 28 s, and `kiln why` gives 24 s to restarts. It logged only nine healthy nodes as lost, so the guess is that leases ran out meanwhile.
  The two runs differ in more than the code: this build fell on shard 0, which has more duties, and `b2310fb`'s on shard 1.
- During the start, leaders took 337 nodes for silent, and one handed its shard over, blaming its firewall or MTU. There was no such fault.

### Sixteen shards

Without `--shards`, `plan` gives this farm 16. It was ready after **180 s**. Meanwhile leaders were elected 65 times, six handed their shards over, and at least 15,000 times a node was taken for silent.
Replicas' nodes ran out of descriptors, and one replica stopped for that. These machines allow a process 20,000, where the manual asks for 60,000. But elections were
repeating for 90 s before the first such error, so that is not the only cause. The command's time limit then ended the `release`, which has no result.

## Not run

- 10,000 nodes. A leader needs two descriptors for each, which is all that these machines allow.
- A second death of a leader on 6,000 nodes, which might tell chance from a regression; and four shards there.
- Cutting off the build's own leader, `hot` beside the recorded load, transient nodes that vanish silently, and native commands.
