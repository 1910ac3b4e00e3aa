# Stand-in nodes, and what they showed

**Problem.** One machine holds about 1,000 real nodes, and the faults that matter appear at 6,000. Separate machines are scarce, and the simulation has no cost for a handshake or a descriptor.

## What a stand-in is

| Option | Verdict |
|---|---|
| A fake that speaks the session protocol | Lightest. But it would measure the fake, and would have to be rewritten for relays. |
| The real worker, with no store | Leaders choose partners and holders among the nodes that have disks. All stand-ins would then ping and write to the few real nodes, which are the ones being measured. |
| **The real network, worker and store, with the replay's guest rewritten in native code** | Chosen. `kiln bench replay` and `bench/check.py` work unchanged, so every answer is checked. Relays needed one more line. |

An idle one takes about 1.3 MB and 0.6 ms of processor time a second, with four shards and no relays.
They leave out the sandbox, the reuse store's calls from nodes, hints and revocation lists. The benchmark also strips the tasks' reads. So they show the control plane, and say nothing about data.

**Two wrong guesses.**

- **A thread for each** let one be killed alone. But Linux has 32,768 process ids by default, and 3,000 threads that all shook hands took a shared machine's load to 1,900. Ten now share a thread, and are killed together.
- **Fifty descriptors each** were not enough. While a farm first grows, every node's partners keep changing, and its pool keeps a connection to each. They now have 130.

**A trap.** A release on 6,000 slots mostly waits for its longest task, which hides a delay of several seconds. `--brief` cuts every task to 3 s, so that what a fault adds is seen in full.

## Figures

All are from `bench/stand_ins.py --brief --seed 6701` on one idle 32-core virtual machine, with four shards. The replicas had 16 cores and the stand-ins the other 16. **Each is one run.** No job gave a wrong answer.
"Direct" is d91da670, with a thread for each stand-in. "Relays" is 276aeddf, with ten to a thread. The release has 20,000 tasks, and takes 12 to 13 s with no fault.

| Nodes | Connections | A new farm is ready, s | An idle leader: cores; MB; descriptors | All idle stand-ins, cores |
|---|---|---|---|---|
| 3,000 | Direct | 2.3 | 0.32; 330; 7,100 | 1.7 |
| 6,000 | Direct | 18 | 0.62; 650; 14,300 | 3.8 |
| 6,000 | Relays | 7.7 and 29 | 0.52; 345; 780 | 6.6 |
| 10,000 | Relays | 73 | 0.95; 555; 880 | 10.9 |
| 18,000 and 30,000, in two shards | Relays | **Not within 90 s** | | |

The first version of relays could not start 6,000 at all: see [relays](relays.md#the-first-version-could-not-start-a-farm).

| On 6,000 nodes | Added to the release, s | Everyday p99 over the bound; on other shards, s | Healthy nodes lost | Elected; 99% of nodes back, s |
|---|---|---|---|---|
| No fault, direct | | 1.0; 1.0 | 0 | |
| No fault, relays | | 1.3 to 1.5; 1.5 to 1.7 | 0 | |
| The leader is killed, direct | 4.9 | 6.1; 1.6 | 0 | 0.35; not logged |
| **The leader is killed, relays** | **15.3** | **19.6; 17.6** | **At least 4,099** | 0.22; 9.2 |
| **The leader is paused, relays** | **13.2** | **16.8; 15.7** | **At least 2,545** | 1.8; 22 |
| A relay is killed | 0.1 | 1.3; 1.1 | 0 | |
| A third of the nodes are killed, relays | 6.7 | 7.9; 7.9 | 66 | |

A node counts once for each shard that loses it, and the logs drop lines past about a thousand. With relays, all 6,000 were ready 24.5 s after every process had restarted, and a cancel of 25,461 tasks was acknowledged in 300 ms.
On 10,000, a release with no fault had not ended after a minute, and thousands of nodes were lost. A leader that is cut off was tried only on 300 nodes, and lost none.

**So relays meet the target for descriptors, and here make a failover worse.** The election is not the cost. Nodes take 9 s to return, and shards that had no fault lose nodes too.

- **Part of that is the benchmark.** These runs used 19 to 23 cores on average, so the stand-ins' 16 were probably saturated. A stand-in that is a relay gets no more of them than any other, though it carries 128 nodes. A real one has a machine.
- **Part is probably real.** A relay's backlog is not in a leader's `Lag`, and a leader calls only 256 silent nodes in 2 s. So many slow relays look like thousands of dead nodes, whose sessions then all open again. That is an inference: the logs were only counted.
- **An idle leader still pays about 90 µs a second for each node,** since a relay passes each renewal on by itself. At that rate 30,000 nodes would take 2.8 cores and 1.6 GB, against a target of 0.2 cores at 10,000.

**The question for separate machines:** when each relay has a processor of its own, does a killed leader cost less with relays than with `relay_above_nodes` set above the farm's size?
Before that, give stand-in relays cores of their own, which would answer most of it on one machine.

## Work that grew with the farm

These were found by reading, and **none was timed by itself**. In a profile of an idle leader of 1,200 nodes without relays, its own thread took under a quarter of its time, and no function over 2%.

| What | Now |
|---|---|
| Each hello searched all pending proposals for a join of its node, which is quadratic when a farm restarts. | A table by node |
| Each tick rebuilt the set of blocking fences. A new leader has one for every node. | Only changes are applied. |
| Each tick worked out the list of lost nodes from all nodes. | Only after a node has come or gone |
| With a node for each replica, the plan put every first leader on one machine. They changed hands ten seconds later, while the farm was joining. | Leading counts towards a machine's load. |

**Left.** Every shard's repair fetches shard 0's whole roster every 3 s, and so does each upload. By estimate that holds that leader for 25 ms each time at 10,000 nodes. A digest of the roster would let repair skip it.

## A parent that cancels its children one by one

100 cancels in a loop took 18 s, until a parent kept its slot through them (81001bd5). They now take 0.8 s on a busy machine, since each waits for its own commit. So 20,000 would still take minutes, and one cancel of a common parent is the way to stop many.
Since then, [cancels in a row share their commits](growing-results.md#cancels).
