# The journal

Each entry is one design decision: the problem, the options and their figures, the choice, and what went wrong.
Entries say what was measured at the time. For today's figures, read [performance](../docs/performance.md). Older entries also use older names for things.

The commits between d42fcdc and dcd59c5 were lost, 7aa9a23 and 1ca3d52 among them, and their work survives as dcd59c5. A hash from that span still tells
which runs shared their code, but it cannot be checked out. Nor can the designs that were built there and then removed.

| Keeping the promises | |
|---|---|
| [ledger](ledger.md) | How spawns, results and cancels are settled, and what finished jobs keep |
| [leases](leases.md) | Sessions and leases, and when a cancel may be acknowledged |
| [control-connection](control-connection.md) | Why stops, leases and votes have connections of their own |
| [fair-shares](fair-shares.md) | Keeping large payloads out of the log, and what a second review of isolation found |
| [consensus](consensus.md) | Which Raft, and which log |
| [recovery](recovery.md) | How a replica comes back with an old or empty disk |
| [failover](failover.md) | Telling a machine that is cut off from a process that stalls |
| [restarts](restarts.md) | How long a replica with a large ledger takes to restart |
| [simulation](simulation.md) | Testing on simulated time, and what that found |
| [faults](faults.md) | Testing real processes under faults, and what that found |
| [fuzzing](fuzzing.md) | Coverage-guided fuzzing from ordinary tests |
| [audit](audit.md) | Each independent check of the promises, with its counts and its failures |
| [checks](checks.md) | Making the whole suite short and steady |
| [same-verdict](same-verdict.md) | Six tests that came and went, and why weights did not hold across shards |

| Data | |
|---|---|
| [object-format](object-format.md) | Chunks, Merkle nodes and packs |
| [spreading](spreading.md) | Where packs go, and how a hot chunk reaches many nodes |
| [locality](locality.md) | Running tasks near their inputs, waiting for the right node, and a cache that outlives a restart |
| [folders](folders.md) | Putting and fetching folders that change a little |
| [excerpts](excerpts.md) | Small reads from large blobs |
| [read-ahead](read-ahead.md) | Fetching what a task will read, when it has not said |
| [read-around](read-around.md) | Why a cold build over a source tree was slow, and fetching a missed file's neighbours |
| [collection](collection.md) | Collection, full disks, repair and scrub |
| [compaction](compaction.md) | Pruning packs that are in use, why that loses nothing, and who pays for a shared pack |
| [transport](transport.md) | Connections, and keeping control apart from bulk |

| Running tasks | |
|---|---|
| [sandbox](sandbox.md) | Starting, preempting and compiling guests |
| [wasi](wasi.md) | One file system for existing programs and for Rust tasks, and the compilers for it |
| [compiling](compiling.md) | Parsing untrusted modules apart, and compiling a tool once for a farm |
| [backtraces](backtraces.md) | Files and lines from untrusted debug information |
| [native-speed](native-speed.md) | 4 GiB with bounded cancel, NaNs, and what did not make clang faster |
| [reuse](reuse.md) | Reusing results, fair share and stragglers |
| [result-store](result-store.md) | Keeping a week of results outside the log, and explaining misses |
| [observation](observation.md) | Reusing a result when all that its task observed is the same |
| [host-calls](host-calls.md) | What a compile's thousands of lookups and reads cost |
| [spawning](spawning.md) | Why a parent does not wait for its spawns |
| [memory](memory.md) | Enforcing a node's memory, and parents that start again with other children |
| [order](order.md) | Which of a job's tasks starts first |
| [hints](hints.md) | Finding a task in an earlier job after an edit or a new flag, and ranking by the longest path |
| [scheduler](scheduler.md) | Why the scheduler is a pure state machine, and the leader a set of parts |
| [leaders](leaders.md) | Slow nodes, and where leaders are |
| [large-cancels](large-cancels.md) | Why a large job is cancelled, and adopted by a new leader, in steps |
| [sick-nodes](sick-nodes.md) | Crash loops, half-connected nodes, late hellos, and users who frame a node |

| Speed | |
|---|---|
| [replay](replay.md) | The benchmark that replays a build |
| [baseline](baseline.md) | The first version's figures |
| [figures](figures.md) | Every run since d42fcdc |
| [figures-at-d42fcdc](figures-at-d42fcdc.md) | The figures at that commit, with Ray's and the baseline's |
| [earlier-figures](earlier-figures.md) | Runs that later ones have replaced, and a slowdown that was not real |
| [box](box.md) | 8 nodes on one machine |
| [thousand](thousand.md) | 1,000 nodes, and 10,000 on paper |
| [six-thousand](six-thousand.md) | Starting 6,000 nodes, and bringing them to a new leader |
| [cost](cost.md) | What a task and a gigabyte cost in processor time, and whether crowding stays |
| [overload](overload.md) | Too many submits, healthy nodes taken for lost, stalls at snapshots, and memory in a long run |
| [slowest-jobs](slowest-jobs.md) | What everyday jobs and small jobs wait for |
| [shapes](shapes.md) | Builds of other shapes than the release |
| [game](game.md) | A real game's build, and the read-ahead that it needed |
| [separate-machines](separate-machines.md) | Power loss, full-size data and the farm, on separate machines |

| Using it | |
|---|---|
| [borrowed-bytes](borrowed-bytes.md) | Promise 1 for what a result borrows, and computing a lost result again |
| [full-disks](full-disks.md) | Why packs wait for room, and what their tasks do meanwhile |
| [writing](writing.md) | Projects, tests and outputs |
| [modules](modules.md) | A module for each crate, and the edit loop |
| [watching](watching.md) | Histories, logs, the critical path and the web page |
| [local-cluster](local-cluster.md) | Making and restarting a cluster |
| [operating](operating.md) | Draining, stopping, metrics and versions |
| [trust](trust.md) | Keys, revocation and floods |
| [access](access.md) | Keeping one user's objects from another, and the audit log |
| [retention](retention.md) | Keeping a week of finished jobs in the store, what that costs, and a compressed month |
| [quotas](quotas.md) | Storage quotas, and what else one user could take |
