# Where the time goes

## The questions for separate machines

One machine cannot answer these. Its 32 cores are the limit at 1,000 nodes, it has no links, and 6,000 stand-ins saturated it.

1. With full-size data on 1,020 nodes, what is the main job's time over its bound spent on?
2. On 6,000 real nodes, does a leader's death cost less with relays than without? [Stand-ins said more](stand-in-nodes.md#figures), but their relays had no processors of their own.
3. Does a farm of 10,000 work at all, and what gives way first?

## Method

The 32 replicas of eight shards were on eight four-core virtual machines, with no slots. The other nodes were on 60 more, and the client had eight cores. Round trips took 3 ms or more.
Traffic goes through tunnels that use the machines' own cores, and the hosts took a tenth to a quarter of those cores' time, and over half of one replica machine's. So these are slow machines.

Tasks sleep in place of computing, and their reads, hashing and writes are real. `bench/sample.py` counted on every machine twice a second, and `bench/where.py` made the rows from that and from `kiln tasks`.
`bench/check.py` checked every run that ended. Each column is one run.

**The limit** is the release's longest chain: one leaf of 30.6 s, its parent and the root. All its computing would fill the slots for 8.6 s, and its 41 GB would fill the links for 2 s at [378 MB/s a machine](separate-machines.md), so both fit beside that chain.

## At ab9847f9

| | 1,020 nodes, 54 GB | 1,020 nodes, 1.4 GB | 6,000 nodes, 1.4 GB |
|---|---|---|---|
| Seed; what was known | 30101; half of the data was cached, and no task's time | 30102; nothing | 30103; both |
| **The release; its limit, s** | **41.2; 34.8 (1.19x)** | **40.1; 32.9 (1.22x)** | **34.7; 32.3 (1.07x)** |
| Everyday jobs over their limits: median; slowest 1%, s | 0.39; 2.2 | 0.26; 1.7 | 0.93; **15.1** |
| Leaves are spawned: half of the machines; 90%; the last, s | 1.1; 1.1; 1.1 | 0.9; 0.9; 0.9 | 1.0; 1.0; 1.0 |
| Leaves have begun to compute | 9.9; 10.5; 11.3 | 8.9; 9.8; 10.2 | **26.2; 29.2; 30.0** |
| Leaves have ended | 27.3; 33.9; 35.2 | 26.9; 32.9; **39.3** | 28.6; 32.3; 32.8 |
| Parents have ended | 27.3; 34.7; 41.1 | 25.9; 33.5; 40.0 | 29.2; 33.0; 34.1 |
| Up to the leaves' 90%: slots that were held | 27% | 29% | 29% |
| Workers' processors: programs; kernel; disk; the host; idle | 8; 15; 0; 8; 68% | 4; 9; 0; 10; 77% | 11; 22; 0; 15; 52% |
| The same in the first 5 s | 20; 33; 0; 12; 35% | 8; 15; 0; 14; 62% | 12; 23; 0; 13; 52% |
| A worker in those 5 s: MB/s sent; disk busy | 52; 8% | 10; 3% | 3; 2% |
| Replicas' processors | 11; 20; 1; 23; 45% | 11; 18; 1; 18; 52% | 21; 30; 1; 18; 30% |
| A leaf waits for a node: median; slowest 1%, s | 3.8; 8.5 | 3.0; 7.7 | 3.8; **21.3** |
| It waits for data | 0.21; 2.4 | 0.04; 0.78 | 0.00; 1.1 |
| The critical path waits for: a slot; data; storing and commits, s | 2.1; 2.9; 0.5 | 7.8; 0.4; 0.5 | 5.3; 0.4; 0.3 |
| The last six machines' last leaves: computing; waiting for a node; for data, s | 30.5; 2.5; 0.5 | 30.6; 2.9; 0.04 | 30.6; 0.9; 0.03 |

The first column was meant to be cold. That run's upload took 280 s, a time limit ended its client, and the next run began while its last tasks still slept.

**The last machines were last because they had the longest tasks,** and not because they were slow. The farm is otherwise idle after 10 s. So what counts is how late those tasks begin.

- **One began 7.7 s late by a wrong hint.** Two of its job's parents had been matched with those of an unrelated earlier job. Their 146 new children took those parents' short paths, and started after all others. A new task now takes its whole job's path.
- **The others begin 1 to 3.5 s late.** The leader fills every slot 0.5 s into the job, with whatever has been spawned. A long task that is spawned 0.1 s later waits until a slot comes free, and only 1,900 do each second.
- **Data is slow although links and disks are idle.** Machines spend more in the kernel than in all programs, on small packets and new connections.
- **On 6,000 nodes the leaders are the limit.** Everyday jobs waited for seconds to be accepted, placed and committed. Each leader's control thread took 0.41 to 0.57 of a core with nothing running, and got no more under load. Its profile is flat: wake-ups, channels and allocations for each session's renewals.
- **A wrong guess** was that this also kept a warm build's leaves waiting for 20 s beside free slots. They still do so with idle leaders, and not in a cold build. So it is probably their wait for the node that has their data, which they make only within their job's slack.

### Pushed further, on 6,000 nodes

| | What happened |
|---|---|
| All nodes start at once | **Not ready for four minutes.** Thousands moved onto the first three relays. There were 22,760 detours, 4,511 quarantines, 5,374 healthy nodes lost and seven changes of leader. Two uploads failed. |
| The same without relays | Not ready after 2.5 minutes, with 3,600 nodes lost. It was then stopped. a5f5ea1a had taken 20 s on other machines, and was not tried on these. |
| They start over a minute | Six nodes were lost, but 392 had not joined every shard after seven minutes. A cold release had not ended in 100 s. The next took 82 s: its leader's machine was the one that lost half of its time. |
| The first release that ran, cold | 41.4 s, with an everyday p99 of 17 s |
| An idle leader | 0.57 to 0.80 cores, 380 to 490 MB, 490 to 870 descriptors |
| The release's leader is killed 5 s in | **96 s in place of 35,** with an everyday p99 of 54 s. The critical path spent 43 s in restarts. No job failed, and one healthy node was lost. |
| A node crashed, twice in all | It sorted its relays by a key that changed during the sort. |

## With resting sessions

This is 3a3edfcb with the new hint, on another set of machines, whose hosts took about 8%. So part of the gain may be the machines'. It has [resting sessions](resting-sessions.md), [the rule for silence](silence.md) and [express work](express.md), which were not timed apart.
The 6,000 nodes started at once, and were ready in 23 s with none lost. An idle leader took 0.19 to 0.33 cores, 360 to 460 MB and under 910 descriptors.

The runs were made in this order on one farm, with seed 30103. The limit is 32.3 s, and no job failed.

| Fault | The release, s | Everyday jobs: median; slowest 1%, s | Healthy nodes lost |
|---|---|---|---|
| None, cold | 37.7 | 0.38; 1.9 | 0 |
| None, warm | 38.9 | 0.26; 2.5 | 0 |
| Its leader is killed 5 s in | 35.3 | 0.19; 2.2 | 0 |
| Its leader, which is shard 0's, is paused 5 s in, for 30 s | 35.6 | 0.37; 4.6 | 0 |
| Its leader's machine, which led three shards, is cut off. That took effect only about 18 s in. | 37.3 | 0.22; 1.6 | 0 |
| Two relays are killed 5 s in | 35.0 | 0.23; 1.5 | 0 |

A fault adds less than equal runs differ by. That flatters it a little: the longest tasks have begun by then, and the rest have 20 s to spare. Two healthy nodes were lost between the last run and the next.

**One experiment was wrongly made.** It killed a third of the machines, which all had disks. That destroys every copy of about one pack in 27, where a farm's third that comes and goes has none.
Nodes said that data was lost, and the release had not ended when its client was stopped after two minutes. Two more healthy nodes were lost.

### On 10,000 nodes

**The farm never became ready,** twice, at 614135e2 on 100 machines. First all nodes started at once, and then 5,100 started 75 s before the rest.

- Shard 0's leader was on the machine that is every node's first four contacts. Five minutes into the second try, that machine's tunnel still took over a core, partly for new connections, while its nodes were idle.
- The other leaders stayed at 17,000 to 18,600 descriptors of the 20,000 allowed, and their followers at about 10,000. They refused connections, and lost 1,600 to 2,000 nodes.
- **A wrong guess** was that no relays had been chosen, since `kiln status` showed none. It could not reach shard 0's leader. In the second try, 62 of one early machine's 100 nodes had moved to relays.

The likely cause is that a node dials every replica for a pass before it can move, and keeps dialling those that it cannot reach. The next steps are a backoff that grows with the farm, and moving shard by shard.

## At 658f6ddc, with full-size data

This is 1,020 nodes and 54 GB, with seed 30106, on a third set of machines. The client's upload took 94 s and sent 38 MB, so the 280 s above did not recur.

| | Cold | Warm |
|---|---|---|
| **The release; its limit, s** | **40.3; 32.9 (1.22x)** | **35.2; 32.9 (1.07x)** |
| Everyday jobs over their limits: median; slowest 1%, s | 0.23; 1.5 | 0.19; 0.45 |
| Leaves are spawned: half of the machines; 90%; the last, s | 2.8; 2.8; 2.8 | 0.6; 0.6; 0.6 |
| Leaves have begun to compute | 10.5; 11.1; 12.3 | 13.2; 17.9; 21.8 |
| Leaves have ended | 30.2; 35.4; 37.8 | 25.0; 32.0; 32.1 |
| Parents have ended | 29.4; 35.8; 40.1 | 22.2; 32.5; 35.2 |
| Up to the leaves' 90%: slots that were held | 27% | 30% |
| Workers' processors: programs; kernel; disk; the host; idle | 9; 16; 0; 4; 71% | 6; 10; 0; 4; 80% |
| The same in the first 5 s | 26; 40; 0; 7; 28% | 11; 15; 1; 6; 68% |
| A worker in those 5 s: MB/s sent; disk busy | 69; 9% | 14; 4% |
| Replicas' processors | 9; 14; 1; 7; 69% | 9; 15; 1; 7; 68% |
| A leaf waits for a node: median; slowest 1%, s | 3.1; 8.5 | 3.7; 12.5 |
| It waits for data | 0.34; 2.9 | 0.00; 0.57 |
| The critical path waits for: a slot; data; storing and commits, s | 4.4; 2.7; 0.2 | 0.6; 0.7; 0.5 |
| The last six machines' last leaves: computing; until spawned; waiting for a node; for data, s | 30.0; 2.0; 3.2; 0.6 | 30.6; 0.5; 0.7; 0.2 |
| GB moved; nodes' processor time, s | 56; 1,388 | 18; 893 |

**The cold release has gained nothing that this can show.** What seemed to stand in its way follows. [A closer look](cold-start.md) found other causes for the first two.

1. **Parents wait for data before they spawn.** The critical one fetched for 2.2 s, and spawned at 2.8 s, against 0.6 s warm. The first parents' children are fetching by then. Why it waited so long was not traced.
2. **By then every slot is taken,** and its long child waited 4.4 s for one. Spawning sooner would cure much of that. Otherwise a task that is expected to be long would have to suspend one of its own job that has only just begun.
3. **Workers are 72% busy in the first 5 s, while sending a fifth of what their links allow.** The kernel and the tunnels take more than Kiln's own threads for data. [Messages](messages.md) and [moving bytes](moving-bytes.md) have what was tried.

Warm, the 2.3 s over the limit has no large part. Most of the slowest everyday jobs' delay is fetching: 1.0 s cold and 0.23 s warm.

## At 658f6ddc, faults on 6,000 nodes

These ran on the same machines, in this order, 68 s apart, with seed 30107. A third of the nodes were transient. The farm was ready in 38 s, and the limit is 32.0 s. Killed replicas were started again before the next run.

| Fault, 5 to 11 s in | The release, s | Everyday jobs: median; slowest 1%, s | The critical path's time in restarts, s |
|---|---|---|---|
| None, cold | 37.8 | 1.14; 5.3 | |
| None, warm | 34.2 | 0.44; 1.9 | |
| Its leader is killed | 34.4 | 0.55; 3.6 | |
| The same | **No result: its client was stopped after 62 s.** | | |
| The same | 34.6 | 0.38; 3.6 | |
| Its leader is paused for 30 s | **42.4** | 0.38; 3.8 | 18.2 |
| Three relays are killed | **51.0** | 0.85; 7.2 | 15.1 |
| The 2,000 transient nodes are killed | 42.8 | 0.39; 7.4 | 9.9, which is about the work that was lost |

No healthy node was lost, as far as the logs show: they drop some lines when thousands are lost at once. Every run that ended had the right answers, and no failed job.

**So a failover is no longer a collapse, but it is not reliably cheap.** The second kill elected a leader within a second, and why its replay had not ended is not known: the script kept no record of a job without a report.
That run, the relays' and the cold one were all on shard 5, so that shard's machines may be a cause. Why running tasks were restarted after the pause and the relays' loss was not traced.
