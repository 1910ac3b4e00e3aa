# The journal

Each entry is one design decision: the problem, the options and their figures, the choice, and what went wrong.
Entries say what was measured at the time. For today's figures, read [performance](../docs/performance.md).

| Keeping the promises | |
|---|---|
| [ledger](ledger.md) | How spawns, results and cancels are settled, and what finished jobs keep |
| [leases](leases.md) | Sessions and leases, and when a cancel may be acknowledged |
| [consensus](consensus.md) | Which Raft, and which log |
| [recovery](recovery.md) | How a replica comes back with an old or empty disk |
| [simulation](simulation.md) | Testing on simulated time, and what that found |
| [faults](faults.md) | Testing real processes under faults, and what that found |
| [audit](audit.md) | The first long audit of each promise |
| [checks](checks.md) | Making the whole suite short and steady |

| Data | |
|---|---|
| [object-format](object-format.md) | Chunks, Merkle nodes and packs |
| [spreading](spreading.md) | Where packs go, and how a hot chunk reaches many nodes |
| [excerpts](excerpts.md) | Small reads from large blobs |
| [collection](collection.md) | Collection, full disks, repair and scrub |
| [transport](transport.md) | Connections, and keeping control apart from bulk |

| Running tasks | |
|---|---|
| [sandbox](sandbox.md) | Starting, preempting and compiling guests |
| [reuse](reuse.md) | Reusing results, fair share and stragglers |
| [spawning](spawning.md) | Why a parent does not wait for its spawns |
| [order](order.md) | Which of a job's tasks starts first |
| [leaders](leaders.md) | Slow nodes, and where leaders are |

| Speed | |
|---|---|
| [replay](replay.md) | The benchmark that replays a build |
| [baseline](baseline.md) | The first version's figures |
| [earlier-figures](earlier-figures.md) | Runs that later ones have replaced, and a slowdown that was not real |
| [box](box.md) | 8 nodes on one machine |
| [thousand](thousand.md) | 1,000 nodes, and 10,000 on paper |
| [overload](overload.md) | Too many submits, stalls at snapshots, and memory in a long run |
| [shapes](shapes.md) | Builds of other shapes than the release |
| [separate-machines](separate-machines.md) | Power loss, full-size data and the farm, on separate machines |

| Using it | |
|---|---|
| [writing](writing.md) | Projects, tests and outputs |
| [watching](watching.md) | Histories, logs, the critical path and the web page |
| [local-cluster](local-cluster.md) | Making and restarting a cluster |
| [operating](operating.md) | Draining, stopping, metrics and versions |
| [trust](trust.md) | Keys, revocation and floods |
