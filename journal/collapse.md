# A leader's death no longer collapses a large farm

**Problem.** On 6,000 nodes, one leader's process was killed during a release. Its shard had no usable leader for over a minute, 33 jobs were given up, two more shards changed leader,
and thousands of healthy nodes were written off. Seven minutes later the farm had not recovered, and `kiln status` suggested `force-recover`.

**The question for a quiet 32-core machine.** 200 nodes on a busy one show the collapse, but give no timings. With 1,000 nodes, what does the old code log while it collapses,
does the new code stay up, and what does each change gain by itself?

All figures are from `bench/failover.py --seed 67` on one 32-core virtual machine, with 1,000 nodes and eight shards unless a row says otherwise. The 24 nodes with replicas share a few cores.
**Each row is one run,** and runs differ by 10 s or more. "Old" is a5f5ea1a. Nothing was run on separate machines, or with more than 1,000 nodes.

## What the old code does

| Replicas' cores; descriptors | Run | Release; everyday p99, s | Healthy nodes lost | New leaderships | "Too many open files" |
|---|---|---|---|---|---|
| 4; 4,400 | Killed | 31.8; 7.9 | 0 | 1 | 0 |
| 3; 4,400 | Killed | 51.0; 17.7 | 0 | 2 | 20 |
| 3; 3,300 | Killed, cold | **223 jobs failed** | 13,589 | 101 | 4,553 |
| 2; 4,400 | Cold, no fault | **328 jobs failed** | 1,192 | 16 | 0 |
| 200 nodes: 1; 660, on a busy machine | Cold, no fault | It was stopped | 2,494 | 54 | 8,879 |

So there are two collapses, and either is enough. A node is counted once for each shard that loses it.

**For lack of descriptors.** `accept` fails, so the followers' canaries fail, so the leader hands its shard over as unfit. That caused 34 of the 57 ends of a leadership in the run on 200 nodes. The successor then fails in the same way.
Replicas also stopped because they could not open their own snapshots. If the overflow threads could not start, they were never tried again. Nodes took 13,040 detours.

**For lack of processor time.** A leader falls behind. Every timeout then closes a connection and dials another: a call's after 1.25 s, a session's after 3 s. Raft's connections are among them,
and their replacements join the same queue. By the time a connection is accepted, its dialler has given up.

## Four tries, at two cores

On this machine the idle farm alone takes nine tenths of two cores, so a build there is far beyond what the replicas can serve. That makes it a good test of whether overload ends by itself.

| Try | Cold run | What the machine showed |
|---|---|---|
| 1. Lines at the port, on two threads of their own. Descriptors in reserve. Backlog is not silence. | **Collapse.** All eight shards lost their leaders for good. | Eight accept queues were full, at 4,096, and 36,000 connections in them were already closed. 40,000 more were being dialled. |
| 2. Sorting has its own thread, at full priority. Slack. A silent connection is kept while its replacement is dialled. | **Not done in 240 s.** 39 new leaderships, 9,276 nodes lost. | The queues were empty. But each new leader lapsed after 2 to 3 s. |
| 3. Raft has its own thread. | 104.6 s, p99 80 s. No job failed, and no leader changed. 3,671 nodes lost. | Nodes were lost in bursts, while a pass over the connections took seconds. |
| 4. The backlog counts three passes, and a node that hangs up has time to dial again. | 72.6 s, p99 35 s. No node lost, and 7 quarantines. | |
| 4, without slack, and dropping silent connections | **Not done in 240 s.** 23 new leaderships, 3,987 nodes lost. | |
| 4, without the lines | 41.0 s, p99 21 s. No node lost or quarantined. | |

**The first wrong guess** was that telling diallers to wait would be enough. A thread that gets 3% of a core cannot even accept fast enough to tell them. The diallers themselves must slow down, with no word from the leader.

**The second** was that Raft waited mostly behind handshakes. It also waited behind ordinary work: a heartbeat is about six steps on the control thread, and each waits for a whole round of nodes' messages.

**A trap on one machine.** With only 16,384 ephemeral ports, the old code's redials left the other 30 cores 68% in `connect`. The runs here used a network namespace with Linux's usual range.

## What was built

- **Precedence** (`net/tls/turns.rs`). A dialler names its line in TLS's server name, so connections are sorted before any cryptography, on the same port. A replica's handshake is done at once.
  A turn lasts only while the answer is computed, so a dialler that stalls holds nobody up. Sessions with attempts pass idle ones.
- **Notices** (`net/tls/notices.rs`). A dialler that waits is told so each second. It keeps its place, and takes no detour.
- **A reserve of descriptors** (`net/tls/descriptors.rs`). The kernel gives out the lowest free number, so a new socket's number says how many are in use, by anything. The old count saw only accepted connections, and read the limit only at the start.
- **Raft's own thread** (`node/process/mod.rs`).
- **Backlog is not silence** (`shard/leader/detector/lag.rs`). Deadlines are compared with the time up to which everything has been served. So under a lasting overload a dead node is still found.
- **Slack** (`protocol/leaders.rs`). A node waits 10 ms longer for each node of the cluster, up to about 20 s, before it dials a silent peer again or looks for a detour.
  Raft has none. Nor do a leader's probes, since a node that comes back into reach must be stopped within 2 s.
- **Lapsed sessions keep their connections,** and an unchanged node's hello needs a quorum's confirmation in place of a commit. Each connection ends a session with a marker, or an old `Confirm` could be echoed to the new leadership.
- **The roster is spread less often** in a large cluster. Every welcome had made it due at the next tick.
- **Probers are not overloaded.** The first few nodes to reach a new leader were each asked to probe 256 others in 2 s. In one run 253 healthy nodes were lost in one second, which points there. Each now gets 32, and the time counts from the latest answer.
  Nodes were then lost 32 at a time. So a prober that hears from none of eight or more now reports none.
- **A pool keeps a sixteenth of the descriptors at most.** A run of 150 nodes with a limit of 500 failed: a replica's node held 163 connections that it had dialled, and nothing closed those.
  That limit was also below what 300 sessions and the reserve need, so later runs had 640.
- **A node's own sessions may use the reserve.** With 640, a leader that was full could not dial another shard's new leader, and was lost to it.

| Not built | Why |
|---|---|
| Refusing what cannot be served at once | Priority becomes a matter of chance, and each refusal is paid for again. It is done only when descriptors run out. |
| A port for Raft | Every firewall and configuration would change. Raft still shares the kernel's accept queue. |
| Keeping the leadership through a lapse | The watchdog mutes a leader that hears from nobody, so another is usually elected anyway. Keeping connections covers a re-election too. |
| Quarantining a node whose calls meet the reserve | It was tried. That happens for moments, and it caused 154 quarantines in one run. |
| Shorter rounds on the control thread, in place of a thread for Raft | Every piece of the leader's work would have to stay short for ever. |

## What each change gains

Three cores and 3,300 descriptors, with the leader killed in a cold run. This is try 4, with one thing switched off at a time. The last two changes above came after it.

| Switched off | Release; p99, s | Healthy nodes lost | Detours | "Too many open files" |
|---|---|---|---|---|
| Everything: the old code | **223 jobs failed** | 13,589 | 4,839 | 4,553 |
| Nothing | 58.8; 27.5 | 604 | 4 | 0 |
| The reserve, but not the closing of idle connections | 64.0; 21.5 | 361 | 0 | **792** |
| Raft's precedence | **114.5**; 15.5 | 18 | 0 | 0 |
| Raft's thread | 47.9; 15.0 | 23 | 36 | 0 |
| Slack | 61.1; 25.6 | 1 | **88** | 0 |
| The lines | 47.2; 19.1 | 0 | 4 | 0 |
| Backlog is not silence | 54.3; 19.7 | 66 | 0 | 0 |
| No commit, less spreading, and keeping silent and lapsed connections | 56.5; 23.3 | 49 | 8 | 0 |

**At this load no single change is needed to avoid the collapse,** and the differences in time and in lost nodes are mostly noise: the losses that were looked at came in bursts just after the election, which points to the probers.
The gains of slack and of Raft's thread show at two cores, in the table of tries. **No run shows a gain from the lines: both runs without them were faster.** They were kept for the order that they give, which should matter once
returning takes longer than a lease. Measure them again at 6,000 nodes. The last row's changes are shown only by tests on a simulated clock (`crates/shard/tests/shard/backlog.rs`).

## The result

These runs have all but the last three fixes: the prober's rule of eight, the sessions' use of the reserve, and dropping that quarantine. **The final code was not measured.**

| Nodes; replicas' cores; descriptors | Old | New |
|---|---|---|
| 1,000; 3; 3,300, killed | 223 jobs failed, and 101 new leaderships | 56.2 s, p99 24 s. One new leadership, 64 nodes lost, 154 quarantines. |
| 1,000; 3; 4,400, cold | 37.0 s, p99 4.5 s | 38.3 s, p99 6.6 s |
| The same, killed | 51.0 s, p99 18 s. Two new leaderships, no node lost. | 50.9 s, p99 16 s. One new leadership, 78 nodes lost. |
| 150 in four shards; 1; 640, killed | Three runs: 14 to 18 new leaderships, 553 to 608 nodes lost | Five runs of a debug build: one new leadership, at most one node lost, 7 to 27 quarantines |

No job failed in any run that had Raft's thread and slack. **A failover is no faster than it was,** and still adds 13 s to this release.

Those 78 were lost in groups of 20 to 30, 7 to 10 s after the election. That fits the probers, but the log does not say who reported a node.

**CI has no test of the whole collapse yet.** dc2de1ec has the test, which the next commit removed. The run of 150 nodes is meant to be one, judged by having no failed job, lost node, quarantine, lapse or second new leadership. It failed on the last code that it met, as the table shows:

    bench/failover.py target/debug/kiln --nodes 150 --shards 4 --replica-cores 1 --descriptors 640 --runs killed --seed 67

### That test, tried again

With `--brief` it takes 31 s, and a5f5ea1a fails it by far: 11 new leaderships, 453 nodes lost and 5,698 times out of descriptors. These runs were on a machine that others kept busy.

| Code | Load average | Result |
|---|---|---|
| 5f83415f | About 130 to 700 | One run passed. In the other, the new leader lost its own node. |
| With c078320b | 100 to 200 | 5 of 8 passed. In the other three the new leader's node was quarantined, and nothing else went wrong. |
| The same | 250 to 400 | None of 4 passed. Two had only that quarantine, and two had more elections. |

**The lost node.** At the limit, calls took each descriptor that an idle connection gave up, so a refused session got in only by chance. A leader's session with itself needs four at once. Calls now yield those descriptors for half a second (`net/crowd.rs`).
With one failure before it, these runs do not prove its gain.

**The quarantine** comes about 10 s after the election, for "many other nodes do not answer it". Probably the leader's own pings time out while it shares one core with 15 other replicas. `worker/peer_check.rs` excuses that only if its reads are behind, which only the overflow threads measure.
It is not fixed, so **the test is still not in CI.** It also depends on having that one core to itself. CI now has [one on a paused clock](silence.md#a-test-with-a-cost-for-handshakes), which leaves out descriptors.

## What it costs

- Two more threads in each node, and two more hops between threads in each commit. Their cost in latency was not measured.
- A leader whose control thread hangs, by a bug, now goes on sending heartbeats. A paused or starved process is noticed as before.
- In a large cluster, a call over a link that has just broken takes up to 30 s longer to find its detour, and a leader with over 256 connections finds a silent node about 0.15 s later.

## Advice for relays

- **The time is still in the connections.** These changes stop the collapse, and do not meet the 3 s. A failover still costs two handshakes for each node, and an idle leader a read and a write for each renewal.
- **A session no longer owns its connections.** `serve` in `worker/session/mod.rs` takes any `Connections`, and `shard/service/sessions.rs` serves one session after another on a pair. A relay can supply those pairs. Keep a marker at the end of each session, in each direction that can carry a stale order.
- **A relay has a backlog too.** Have each batch say up to when the relay has read, and give that to `Lag`. Otherwise a slow relay looks like 128 dead nodes.
- **Calls need relays as much as sessions do.** At 1,000 nodes, catalog and reuse calls take about 1,500 of a leader's 3,500 descriptors, and shard 0 is asked about quota by every node in a build's first second.
- Give relays' connections a precedence just below Raft's. Keep the reserve and the notices, since a relay is flooded when its neighbour dies. Slack should then follow the size of a relay's group.
- Relays replace the probes through peers, which were the least reliable part here. Never let a node that may be overloaded report others as silent.
- Test at a load that the replicas cannot serve. Each of the first three tries looked sound on paper, and the second passed at three cores.
