# A machine that is cut off

**Problem.** Cutting off a leader's machine cost everyday jobs 3.2 s at the 99th percentile, and a new leader was seen only after 4.1 s.
Followers waited 1.8 to 2.4 s for a silent leader, leaders 3 s for a silent node, and a client looked for another leader once a second.
Those waits are long because an overloaded process stalls for a second, and a needless election makes every node reconnect.

| Option | Trouble |
|---|---|
| Shorter timeouts | Elections and restarted tasks whenever a machine is busy. |
| Timeouts that follow the gaps seen so far | A build's first second is the first large gap. |
| Heartbeats from a thread of their own | It stalls with its machine, and says nothing of the thread that does the work. |
| **Ask the machine's kernel** | It does not help against a paused process, which still takes 1.8 to 2.4 s. |

Only the last was built. A kernel accepts or refuses a TCP connection however busy the node is. So a machine that answers none of three
*knocks*, 150 ms apart, is out of reach (`Network::is_out_of_reach`).

- **A follower** knocks after 200 ms of silence. If there is no answer, and a majority of the replicas have not heard from the leader either,
  the one with the longest log campaigns at once, as it does for a dead process. It does not do so in a term's first 5 s, when every node is dialling
  the leader and could fill its queue of connections.
- **A leader** knocks on a machine all of whose nodes have been silent for 1.1 s, and on its predecessor's at once. It first has a quorum confirm it,
  so that a short cut of its own does not restart the farm. The first version knocked for each node. With 120 nodes on each of
  eight saturated machines, leaders then gave up on 21 to 53 of 1,000 nodes; the logs did not say how many of those were by a knock.
- **A caller** searches every 200 ms once its connection has missed a ping, and asks different machines first. Before that, a client's three
  contacts could all be on the dead machine, and it found the new leader 1.9 s late.

No permit, lease or fence depends on when an election is held or a node is suspected, so none of them changed. **The cost** is that a cut of between
1.6 and 3 s now restarts a machine's tasks, and one of 0.7 s or more may move a shard.

## What it measured

A warm `release` on `thousand`, with 1,000 nodes on ten eight-core virtual machines. The machine of the build's leader was cut off about 10.5 s in, once.
Times are from the cut, which is dated by when the old leader gave up.

| | s |
|---|---|
| A new leader | 0.75 |
| All four shards had given up on the machine's 100 nodes | 1.4 to 1.6 |
| The client's submits were answered again | about 1.8 |
| Everyday p99 over bound, against 0.56 with no cut | **6.0** |
| The build, against 33.3 with no cut | **43.8** |

**Both targets are missed, and the cause is lost work.** A tenth of the farm went with the leader. The build's longest task was there, and its 11.5 s were
run again. Of 330 everyday jobs, the six slowest had each lost 4.6 to 6.7 s in the same way. Of those that lost nothing, two took over 2.1 s, and the worst 3.3 s.
A run on 120 nodes and twelve machines was alike: a leader after 0.7 s, and 10.7 s of the longest task lost. No cut of one machine in a hundred was run.

No leader changed during 30 s of small jobs and two runs of the busy farm on those ten machines, though the leaders' threads were saturated, and no node was suspected.

## Lost work, and the waiting that could be removed

These are warm builds of `bench/locality.py workload release --seed 43`, on four-core virtual machines. In each, the machine of the build's leader
was cut off until the build ended. Each column is one run, and every answer was right. On 100 nodes, three builds with no cut took 31.7 to 31.9 s.

| | 100 nodes on 10 machines | 440 nodes on 40 | 100 on 10, with the list of lost nodes |
|---|---|---|---|
| The cut began at, s | 6.3 | 10.0 | About 6.3 |
| Its attempts were fenced at, s | 7.6 | 11.3 | 7.7 |
| Nine in ten had a new attempt after, ms | 320 | 32 | 245 |
| New attempts waited for data, ms: median; nine in ten | 261; 367 | 52; 288 | 40; 91 |
| The longest task that was lost, s | 18.5 | 22.6 | 30.7 |
| The build, s | 31.7 | 34.8 | **39.7** |
| Everyday p99 over bound, s | **2.7** | **2.6** | **2.2** |

The two rows about new attempts also count a few tasks that busy nodes had handed back: 10 of 66, 12 of 44 and 4 of 62.

**What a cut adds depends on which tasks were on the machine.** The first run lost none that was critical, and the cut added nothing. The third lost one, and
the cut added 7.9 s: about 6.2 s of work that was done again, 1.3 s to declare the machine lost, and 0.4 s to fetch the task's input on its new node.

**The waiting that was removed.** Each node found out about each silent holder by itself, by waiting 250 ms for a fetch or a second for a range proof, and forgot
after 10 s. So small jobs went on losing that time for as long as the cut lasted. Shard 0's leader now sends every node the addresses of the nodes that it has declared lost
(`shard/leader/sessions/down.rs`). A node asks those last, and gives up at once on a range proof or a proxy's answer from one. The list decides only the order in which
peers are asked, so a stale or wrong one costs time and nothing else. In the third run two late jobs still waited 250 ms for data, and why was not traced.

| Option | Why not |
|---|---|
| A node that meets one silent holder suspects its whole machine | It gains nothing with one node on each machine, and every node still waits once. |
| Each shard's leader adds its list to its next order | A node that gets no more orders from some shard would keep that shard's list for ever. |

**The 2 s can be met only by running critical tasks twice, and that was not built.** A model of the full `farm` release, with seeds 41, 43 and 47, starts every long task at once
and cuts a machine off after 10 s. It charges 1.3 s to notice, and nothing else.

| Machines | Median time added, s | Cuts that add over 2 s |
|---|---|---|
| 10 | 8.7 to 10.5 | 97 to 99% |
| 91 | 0 to 0.4 | 30 to 35% |
| 1,000 | 0 | 3 to 5% |

To keep a cut at any moment under 2 s, 173 to 215 tasks would need a speculative attempt from their start. That is 6.6 to 7.9% more compute in every build, to save
seconds in the rare one that loses a machine. It would do nothing for a first build, whose long tasks are not known.
