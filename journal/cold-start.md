# What a cold release waits for in its first seconds

**Problem.** On 1,020 nodes with full-size data, a cold release took [1.22 times its bound](where-the-time-goes.md#at-658f6ddc-with-full-size-data). Its critical parent "fetched" for 2.2 s, and that parent's long child waited 4.4 s for a slot.
This entry goes back to that run's 20,001 tasks, as `kiln tasks --json` gave them.

## What the run shows

**Parents waited for their module, and not for data.** `kiln why` counts both as fetching. A parent spawned about 0.1 s after the first task could compute on its machine, whatever its number of children.

| Machines, by when a leaf first computed on them | That time, s | Their parents first spawned, s |
|---|---|---|
| The root's, and five more, probably for everyday jobs | 0.7 to 0.8 | 0.5 to 0.9 |
| The median one | 1.12 | 1.17 to 1.43 |
| The last, with the critical parent | 1.99 | 2.03 to 2.53 |

The module has 542 KB, so each machine compiled it for itself. That took the root's machine 0.4 s. The others began only when the root had spawned, and beside the first children's fetches, which have a higher priority.
The ten slowest everyday jobs all came in the first 0.9 s, and "fetched" for 0.7 to 1.4 s, so they probably waited for the same compiles.

**No slots were idle.** The 27% that were held is a mean over 35 s, and all tasks had begun after 10.

| At, s | 1.5 | 2 | 3 | 5 | 7 | 9 | 12 |
|---|---|---|---|---|---|---|---|
| Leaves that compute, on 6,120 slots | 1,274 | 2,534 | 4,030 | 4,908 | 5,402 | 5,418 | 2,796 |
| That are on a node, and wait for data or the module | 2,140 | 3,474 | 2,035 | 1,174 | 676 | 656 | 0 |
| That wait for a node | 7,543 | 11,859 | 12,522 | 9,528 | 6,076 | 2,202 | 1 |

A task that fetches holds no slot, but its node takes no other in its place. The leader's 1,900 tasks a second are only the rate at which slots come free: in the warm run it placed 3,300 in a tenth of a second.

**The first wave was taken in the order of spawning.** Placement starts the largest inputs first, which here are 5,528 textures, the only tasks that can take 30 s. But a task is placed only once it has been looked up for reuse, and lookups went first come, first served.
While spawns poured in they ran 0.6 s behind. So the 1,724 tasks that were placed at 1.8 s had all been spawned by 1.33 s, although 17,000 were known. Compiles took 4,200 of the first slots, and the last textures got theirs at 6.5 s.

## Options

`bench/cold_start.py` simulates the release with the real layout of packs. All fetches share one pipe, and lookups are slow while parents spawn. It was fitted to the run above, for which it gives 1.20x.
With shared code, it *assumes* that parents spawn 0.45 s later than they did warm. These are twelve seeds from 30106.

| Against the bound | Mean | Worst | Inputs moved, GB |
|---|---|---|---|
| As it was | 1.165 | 1.203 | 33.9 |
| *Each by itself:* | | | |
| The module's code is shared | 1.157 | 1.197 | 32.9 |
| A job's lookups go in the order of placement | 1.129 | 1.159 | 36.8 |
| A task that is near its data overtakes only one of 4 times its size, and not 16 | 1.167 | 1.185 | 37.3 |
| Of twice its size | 1.169 | 1.211 | 40.0 |
| None overtakes | 1.213 | 1.275 | 51.8 |
| A task suspends one of its job's that is a third of its size | 1.190 | 1.227 | 45.7 |
| Children take only as large a part of the slots as that of the parents that have spawned | 1.158 | 1.198 | 34.0 |
| **Shared code and ordered lookups** | **1.101** | **1.134** | 34.8 |
| Those, and any of the stricter overtaking, the suspending or the holding back | 1.101 to 1.102 | 1.134 to 1.136 | 34.9 to 35.2 |

The two that were built gain more together than apart: lookups can only be ordered among tasks that have been spawned. The others exist only in the simulation.

- **Ordered lookups** (`scheduler/reuse/unsent.rs`). A task's first lookup, and its first claim of a similarity key, hold a place in its user's line for its *job*. The job's most urgent query takes that place.
  So no slot is kept idle, no job passes another, and queries that repeat cannot keep the rest out.
- **Shared code for modules of 128 KiB to 4 MiB** (`node/modules/shared_code/small.rs`). [Larger ones](compiling.md#once-for-a-farm) were shared already, after up to half a second of agreeing who compiles. Here the first node compiles at once, and the others wait for it,
  for 0.25 s and 2 s a MiB at most. It costs the first node one read of the reuse store, and the user 1.3 MB of quota for this module. So by default it is done only from 128 nodes up.

**On one machine** the release ran on 132 nodes of 45 slots, with 33 caches of modules. Before, 33 nodes compiled the module. After, one did, and it had shared the code 0.09 to 0.13 s later.
Of 2,500 textures, the first wave had 1,293 before and 2,354 after. That machine's load was over 300, and its starved nodes restarted many tasks, so those two counts prove little and the times nothing.
Both runs had the right answer. Another with the changes, at a load of 750, failed because a shard was out of reach for a minute.

**A cost.** A parent that is given a small input ranks as a small task. If it is spawned after other parents' children, it is now looked up behind them, as it was already placed behind them.

**Wrong guesses.** Ranking parents' fetches ahead of leaves' was the plan, and would have sped up nothing that they waited for. Suspending short tasks looked like the cure for the wait for a slot, but a task that takes any slot
is far from its data, and the pipe is the limit. Stricter overtaking gained 0.02 in a first model, which had no lookups.

## A leader looked at every node in each round

On 6,000 nodes, a leader spent 0.2 to 0.3 s of each second of a release on placing tasks and sending orders. While the farm is full, each round ends by asking whether the next task could preempt another, and that looked at every node twice.
`scheduler/victims.rs` now answers from an index. This is a round that places one task on a full farm, in a release build, twice each in turn.

| Processor time, µs | 8 nodes | 1,000 | 6,000 |
|---|---|---|---|
| Looking at every node, while also keeping the index | 7.5, 7.1 | 40, 40 | 268, 277 |
| **By the index** | 6.7, 6.7 | 10, 10 | 14, 14 |

## What stands in the way

**1.05x is out of reach on these machines.** It leaves 1.6 s. The root's machine compiles for 0.45 s, the leader takes 1.0 s to commit, look up and assign 20,000 tasks, and the root and the last parent take 0.4 s to hash and store results.
And nothing tells the 24 textures of over 28 s from the other 5,504, so all of their 33 GB must be read before the last can start. About half of that has to move. The run moved 4 GB a second with its machines 72% busy, and the links allow 22.
So the least is about 1.08x at the links' speed, and 1.10x to 1.14x with these processors (reasoned).
Warm, the leader's second and the hashing remain, which is 1.04x against a target of 1.03x.
