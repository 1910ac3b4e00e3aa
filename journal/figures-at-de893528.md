# The figures up to de893528

This was the page on [performance](../docs/performance.md) at de893528. It mixes runs of many commits, and its "today" means each run's own.

The main job is a release build of 20,000 tasks. Each figure is one run, every answer was checked, and misses are in bold.

| Build | Against the bound | Against the free farm | Moved, GB | `d42fcdc` | Peers |
|---|---|---|---|---|---|
| `farm`, cold | 1.10, 1.14 | 0.97, 1.06 | 55, 53 | 0.99 to 1.05x; 78 to 82 GB | |
| `farm`, warm | 1.08, 1.07 | 0.95, 1.00 | 17, 17 | 0.92 to 0.98x; 61 to 64 GB | |
| `farm` with no hints: cold; warm | 1.20; 1.14 | 1.04; 0.99 | 55; 16 | | |
| `farm`'s `sources`, cold | 1.81 | **1.58** | 27 | Cannot run it | |
| `thousand`, cold | 1.23, 1.15, 1.13 | 1.04, 0.99, 1.00 | 4.7, 5.1, 4.8 | 1.15, 1.00, 1.02x; 4.7 to 5.1 GB | |
| `thousand`, warm | 1.02, 1.02, 1.02 | 0.89, 0.88, 0.93 | 2.8, 2.5, 2.5 | 0.91, 0.93, 0.97x; 3.9 to 4.7 GB | |
| `box`, cold | 1.14, 1.15, 1.13 | 1.07, 1.09, 1.07 | 2.7, 2.9, 2.8 | 1.09, 1.07, 1.07x; 2.8 to 3.1 GB | Ray: 1.80 to 1.88x, in an earlier run |
| `box`, warm | 1.13, 1.13, 1.12 | 1.06, 1.06, 1.06 | 1.9, 2.0, 2.0 | 1.08, 1.07, 1.06x; 2.6 to 2.8 GB | |
| `box`, [after a commit](#rebuilds) | | 1.6, 1.6, 1.7 s | 0.5 | 21 to 22 s, in an earlier run | |
| [A real game](#a-real-game): cold; one file changed | | 214, 200, 229 s; 4.7 s | | Cannot run it | The same tools under ninja: 301 (a contended host), 211, 223 s; 2.9 s |

- The *bound* is the least time in which any farm could finish. The *free farm* is a simulated one with one queue, where only compute takes time. A better order can beat it.
- `farm` is 1,001 nodes on 91 four-core machines, with 54 GB of data. `thousand` is 1,000 nodes on one 32-core machine. Their tasks sleep in place of computing.
  `box` is 8 nodes on that machine, and its tasks really compute. [bench/README.md](../bench/README.md) describes the workloads.
- Cold `thousand`, and cold and warm `box`, ran `3d64195`, which has all but two small changes. **The `farm` rows ran `451174d`, and the others `6b6c07f`.** Reading ahead and the nodes' threads have changed since those.
  `thousand` and `box` ran in turn with `d42fcdc`, whose ratios are against the free farm. [The journal](figures.md) has every run, with its command.

## Misses

*Everyday jobs* are small jobs that arrive during a build. Their p99 is the time over the least that each could take.

| What | Target | Kiln | Bottleneck |
|---|---|---|---|
| `sources`, cold | 1.10x | **1.58x** on `farm`, before read-around. Since: **1.11 to 1.32x** on 144 nodes; 1.03 to **1.19x** on 40; **1.46 to 1.73x** on `box` and **2.7x** on `thousand`, with a contended host | [The first tasks' wait for headers](read-around.md): 2 s on 144 nodes, down from 3 to 4, for 1.5 to 1.8 times the bytes. A chance order adds up to 8% on `farm`, by simulation. On one machine, the processors. |
| `hot`: 5,000 tasks on one cold snapshot, beside an audit's load | 1.25x | **1.49x** on 91 four-core machines; **2.24x** on 100 that mostly had two cores | Probably the processors, as at `d42fcdc`. Neither run was profiled. |
| Everyday p99 on `farm` | 250 ms | **0.8 to 3.1 s** | In smaller runs, [fetching beside the build's first tasks](slowest-jobs.md). |
| Small jobs at 8,300 tasks a second for ten minutes, p99 | 50 ms | **50 s, with 18% refused**, on ten four-core machines; 352 ms for 16 s on eight-core ones | [The leaders' threads and machines were saturated](slowest-jobs.md), and the 50 s was mostly a wait for admission. Healthy nodes were taken for lost; since [a fix](overload.md#healthy-nodes-taken-for-lost), smaller overloads lose none, and accepted jobs have a p99 of 1.4 to 5.2 s. The ten minutes were not run again. |
| Cutting the leader's machine off adds | 2 s | 0 to **10.5 s** | [Running a critical task again](failover.md). |
| Processor time for a task of `thousand` | 6 ms | **15 ms**, as at `d42fcdc` | [About 40 messages a task](cost.md), with a flat profile. A quarter of them renew leases. |
| Processor time for a gigabyte moved | 3 s | **5.6, 4.7, 5.1 s**; `d42fcdc` 8.1, 6.2, 6.6 | Clearing pages 21%, copying 13%, hashing 13%. |
| Builds of 3 ms tasks (`short`); of separate objects (`files`) | 1.30x; 1.15x | **1.69, 1.63, 1.75x; 1.18x** | For `short`, the processors: [on eight](cost.md#a-small-jobs-messages), guests' threads take 74% of the time, the store 11% and the control threads 6%. |
| [6,000 nodes](figures.md#6000-nodes): cold; a mass cancel's acknowledgement; nodes that a leader's death cost their attempts | 1.15x; 500 ms; none | 1.01 to **1.20x; 1,070 ms; 681** | A leader is half busy with renewals, and a new one needs 6 s for its handshakes. |
| Listing 500,000 cold files in 111,000 folders | 2 s | **2.9 to 3.6 s** | The guest computes for half of that, and waits for the tree a level at a time. |

An empty task costs about a quarter more processor time than at `d42fcdc`, and [half as much again in small jobs](cost.md#a-small-jobs-messages), because the store of results is now on disk on other nodes.
On `box`, the cold everyday p99 was 194, 122 and 240 ms, against 82, 71 and 110 at `d42fcdc`. Those jobs arrive while the build makes
[20,000 lookups for reuse](slowest-jobs.md#box-a-cold-builds-first-half-second) at once.

## Rebuilds

Every task is given the whole new snapshot, and Kiln works out [which must run](../docs/sdk.md#reuse). A rebuild's target is the free farm's time
for the tasks that changed, plus 4% of the cold time. Every answer was checked and right.

**On `box`.** These are seeds 1 to 3 at `49a6099`, on a 32-core virtual machine that ran nothing else: `bench/table.py commit sources no-cache --runs 3`, but with
the answers checked afterwards, so that each build follows the last at once. `d42fcdc` ran on another such machine. Its replay cannot run `sources`.

| Run | Target | Kiln | `d42fcdc` |
|---|---|---|---|
| `commit`, s | 1.99, 2.38, 1.93 | **2.57**, 1.94, 1.49 | 22.0, 21.9, 21.0 |
| Its attempts | 631, 910, 590, and parents | 633, 916, 593 | 16,233, 16,184, 15,769 |
| With every node restarted before it, s | 1.98, 2.38, 1.93 | **2.25**, 2.27, 1.63 | 28.0, 27.8, 28.0 |
| Its attempts | The same | 631, 924, 594 | 19,547, 19,168, 19,193 |
| `sources-commit`, s | 2.06, 2.44, 1.79 | 1.48, 2.05, 1.09 | |
| Its attempts | 483, 869, 314, and parents | 483, 869, 314 | |
| With every node restarted before it, s | 2.03, 2.45, 1.79 | 1.46, 2.08, 1.06 | |
| Its attempts | The same | 484, 873, 314 | |
| `sources` after an edit that no task reads, ms | 1,000 | 51, 31, 43 | |
| `release`, cold, s | 3% over `d42fcdc`, which records nothing | 31.3, 30.9, 30.9 | 30.9, 31.9, 31.1 |
| `sources`, cold, over the same with `--no-cache`; two runs of each seed | 1.03 | **1.046**, 1.024; 1.029, **1.036**; **1.031**, 1.027 | |
| `sources`, cold; the same runs | 1.35x | **1.44, 1.41; 1.41, 1.42; 1.39, 1.39** | |

- **`sources` is a miss, and the bottleneck is the guest's thread,** which spends about 10 ms a task beyond its compute. In [a profile](host-calls.md), half of that was the guest
  hashing its 3.6 MB of files, and two fifths was 2,000 host calls. With `--no-cache`, which stores no results either, it takes 1.38, 1.37 and 1.35x. It was 1.71 to 1.84x.
- Seed 1's `commit` misses with or without a restart, and why was not traced.
- The few extra attempts were not traced either. They may be parents, or second attempts at slow tasks, which cold builds also have about 20 of.

**Later runs were worse.** These are seeds 23101 to 23103 at `9663761`, on another such machine: `bench/run.py release commit`, and `bench/run.py sources sources-commit`.
No older commit ran beside them, so whether the seeds, the machine or the code is the cause is not known.

| Run | Target | Kiln |
|---|---|---|
| `commit`, s | 1.89, 1.80, 1.89 | **2.06, 2.02, 2.20** |
| Its attempts | 514, 485, 476 | 514, 485, 476 |
| `sources-commit`, s | 2.02, 2.47, 2.99 | 1.94, **3.15, 3.39** |
| Its attempts | 535, 821, 1,033 | 535, 821, 1,033 |
| `sources`, cold | 1.35x | **1.44, 1.45, 1.73** |

**On 1,000 nodes.** These are `--profile thousand` on ten eight-core virtual machines, whose network is slow, shortly before `2b3f752`. The first rows of each
workload are seeds 1 to 3, and those with a restart are 4 to 6. Each restart was followed by one `commit`, and then one `sources-commit`.

| Run | Target | Kiln | `d42fcdc` |
|---|---|---|---|
| `commit`, s | 22.3, 24.0, 23.6 | **23.2, 24.1, 24.2** | 26.8, 26.6, 27.8 |
| Its attempts | 631, 910, 590 | 631, 910, 590 | 16,301, 16,271, 15,836 |
| With every node restarted before it, s | 22.1, 22.1, 22.6 | **22.5, 22.9, 23.8** | Not run |
| Its attempts | 478, 613, 742 | 478, 613, 742 | |
| `sources-commit`, s | 21.8, 23.56, 23.6 | 20.8, **23.57**, 22.4 | |
| Its attempts | 483, 869, 314 | 483, 869, 314 | |
| With every node restarted before it, s | 24.1, 23.2, 23.2 | 23.3, 22.7, 22.8 | |
| Its attempts | 628, 441, 393 | 628, 441, 393 | |
| `sources`, cold | | 2.12x, 2.05x, 2.15x | |

- **`commit` misses by 0.1 to 1.3 s.** Its longest task takes 20 s, and can start only once its parent has checked it. In a trace on one machine, 138 parents did so at once, each on a node
  that had to connect to the snapshot's holders and fetch its Merkle nodes. Sharing one comparison of the two snapshots among them was not built.
- A cold `sources` moves 23 GB here, and its slowness adds about 1.2 s to `sources-commit`'s target. On one 32-core machine it took 3.3x, and the `sources-commit`
  after it 20.6 s, with 483 attempts (one run).

**The rest.** `reput` ran on a quiet 32-core machine, shortly before `b0ba741`. The others ran on a busy one, shortly before `2b3f752`.

| Run | Target | Kiln | `d42fcdc` |
|---|---|---|---|
| The first snapshot with an unread change, after 20 commits: attempts (`bench/table.py old-snapshot --compute sleep`, 1,000 tasks) | No leaf | 1, 2, 1: all parents | Cannot run it |
| `kiln put` of 500,000 unchanged files of about 1 KB, s (`bench/data.py reput --nodes 8`) | Twice `find`'s 1.45, 1.46, 1.66 | 2.00, 1.03, 1.10 | 4.28, 4.40, 4.46 |
| With one changed, keeping its size and time, s | | 1.29, 1.27, 1.33 | 4.21, 4.24, 4.31 |
| `kiln run` of 20,000 outputs, 1 GB, with one changed: files written (`bench/data.py refetch --nodes 3`) | 1 | 1, 1, 1 | 20,000 each time |
| Its time, s | | 0.42, 0.36, 0.33 | 4.3, 8.0, 8.6 |
| With none changed: files written; s | 0 | 0, 0, 0; 0.99, 0.39, 0.34 | 20,000; 6.9, 5.6, 13.3 |

With 50 million entries in its reuse store, one node peaked at 373 MB (`bench/reuse-store.sh`, [one run](result-store.md#fifty-million-entries)).
That was before a task's record had two more small entries.

## A Ninja project

LLVM 16's `llvm-as` with gcc, on one machine of 32 cores, by `bench/ninja_project.py`. Every output equalled Ninja's. Times are medians of three, but the cold one is a single run,
and leaves out a first capture of 12 s. [The journal](format-9-timings.md) has every run.

| Seconds | `kiln ninja` | Ninja | Target |
|---|---|---|---|
| Cold | **140** | 109 | 1.10x |
| An empty folder, after the same build | 2.2 | 13.3, with a full ccache | Half |
| One source edited | 5.7 | 5.2 | 1 s more |
| Nothing changed | 0.11 | 0.10 | 0.3 s more |

On 32 four-core machines with a four-core client, in turn with the rivals. Cold times are single runs, and leave out a first capture of 50 s. [The journal](ninja-on-a-farm.md) has the commits, the rivals' set-ups and a run that hung.

| Seconds | ScummVM, 4,685 steps | LLVM, clang and lld, 4,795 steps | Target | Bottleneck |
|---|---|---|---|---|
| Cold; against the bound | **113, 132; 1.59x, 1.54x** | **377; 1.57x** | 1.15x | Small sources that are slow start late. A cold link waits for its inputs. |
| distcc's pump mode; Icecream | 113; 135 | 484; stopped at 870 | Half of the better | |
| An empty folder; ccache | **11.8**; 18.0 | 25.0; not run | Half | The job's root |
| One source edited; Ninja | **15.1**; 9.9 | 53.0; not run | 1 s more | About 3 s outside the steps |
| Nothing changed; Ninja | 0.14; 0.23 | 0.29; 0.45 with `-n` | 0.3 s more | |
| All run again with `--no-cache`; with the root's machine cut off | 97; 85 | 287; not run | 5 s more, plus its longest step | |

Blender's 4,830 steps took 333 s there, and QEMU's 10,098 took 178.

## Native commands

By `bench/native.py` and `bench/native_cold.py` on 32 cores, against the same tools run plainly. The host was busy except in the last row, whose image had only g++ and its headers.
The journal has [the runs and profiles](native-costs.md), and [the cold ones](native-cold.md).

| | Processor time | Time that passes | Target |
|---|---|---|---|
| Compiles of 2.3 s | 1.05 to 1.10x | **1.14 to 1.20x** | 1.10x |
| Compiles of 0.18 s | 1.25 to 1.32x | **1.56 to 1.73x** | 1.5x, for 0.1 s |
| An empty command's sandbox; all of `kiln exec` | | 7.8 ms; 41 ms | 10 ms |
| A node's first compile, at 1 Gbit/s; with 29 nodes at once at 200 Mbit/s | | **2.2 s more; 5.1 s more** | 2 s more |

## A real game

[`examples/game`](../examples/game) has 20,198 tasks: 4,764 C++ files in three programs, 13,972 textures, 1,069 shaders and 68 meshes.
Times are seconds from the command to the outputs on disk, with the upload, but with clang and the pipeline already compiled.
The rivals are ninja, with the same graph on local files. *Plain* runs the same Wasm tools in the same Wasmtime, a process each, with
no preemption. The others use native clang 22 and lld, and the same Wasm tools for assets.

**One machine of 32 cores,** at `6b6c07f`, with 4 nodes of 8 slots: `bench/game.py plain` and `bench/game.py kiln`, in turn. The host was badly contended
during the first plain run (†), so that pair shows no gain. Kiln's three cold builds gave the same bytes.

| | Cold | Its processor time | One source | One header | One texture | Nothing |
|---|---|---|---|---|---|---|
| Kiln | 214, 200, 229 | 6,430, 5,995, 6,883 | 4.7, 4.7, 4.6 | 4.8, 5.0, 5.1 | 2.5, 2.8, 2.6 | 0.9, 0.9, 0.8 |
| Plain | 301†, 211, 223 | 7,245†, 5,483, 5,826 | 3.2†, 2.9, 2.9 | 3.4†, 3.1, 3.1 | 1.2†, 1.1, 1.1 | 0.5†, 0.3, 0.3 |
| Kiln against plain | †, 0.95x, 1.03x | †, 1.09x, 1.18x | †, +1.85, +1.69 | †, +1.88, **+2.01** | †, +1.71, +1.53 | |

Both sides took about 1.6 times as long as in the next table, probably because this machine was slower.

**Another such machine,** earlier, at `14b12ad`, with 4 nodes of 8 slots: `bench/game.py kiln plain --runs 3`. They ran in turn. A small compile ran
beside the second plain run.

| | Cold | Its processor time | One source | One header | One texture | Nothing |
|---|---|---|---|---|---|---|
| Kiln | 134, 132, 142 | 3,953, 3,900, 4,204 | 4.0, 3.8, 4.0 | 4.2, 4.1, 4.1 | 2.9, 2.9, 2.9 | 0.7, 0.7, 0.7 |
| Plain | 142, 135, 134 | 3,468, 3,329, 3,207 | 2.6, 2.7, 2.5 | 2.8, 2.7, 2.7 | 1.0, 0.9, 0.9 | 0.3, 0.3, 0.3 |
| Kiln against plain | 0.95x, 0.98x, 1.06x | 1.14x, 1.17x, 1.31x | +1.4, +1.2, +1.5 | +1.4, +1.4, +1.4 | +1.95, +1.97, +1.96 | |
| Target | 1.10x | | +2 | +2 | +2 | |

Kiln uses more processor time, and keeps the cores busier: 92%, against 75 to 77%. Checks for preemption are [about 15%](#speed-against-native) of clang's time.

**One machine of eight cores,** earlier, at `c3d60e7` with `a2045ad`. Each figure is one run on an eight-core virtual machine of its own, where Kiln has 4 nodes of 2 slots.
Kiln and plain ran in turn on the same three machines, and the rest on three others of the same model. These share their hosts
with strangers, and equal runs differed by up to 40%. The command is `bench/game.py kiln plain native ccache distcc`.

| | Cold | One source | One header | One texture | Nothing |
|---|---|---|---|---|---|
| Kiln | 610, 660, 584 | 4.2, 6.2, 4.3 | 5.7, 7.6, 5.6 | 3.5, 4.5, 3.4 | 0.7, 0.9, 0.7 |
| Plain | 614, 490, 459 | 3.9, 3.8, 4.4 | 3.6, 3.8, 2.7 | 1.1, 1.3, 0.9 | 0.4, 0.5, 0.4 |
| Kiln against plain | 0.99x, **1.35x, 1.27x** | +0.3, **+2.3**, -0.1 | **+2.1, +3.8, +2.9** | **+2.4, +3.3, +2.5** | |
| Target | 1.10x | +2 | +2 | +2 | |
| Native | 324, 289, 230 | 3.0, 2.7, 2.7 | 3.3, 2.2, 2.9 | 1.4, 1.0, 1.1 | 0.4, 0.3, 0.4 |
| Native with ccache | 376, 364, 391 | 3.3, 2.8, 2.5 | 2.8, 2.4, 2.0 | 1.5, 1.0, 0.9 | 0.3, 0.3, 0.3 |
| Native with distcc, to itself | 346, 340, 288 | 3.1, 3.4, 2.6 | 2.9, 2.2, 2.0 | 1.3, 1.0, 0.8 | 0.4, 0.3, 0.3 |

Native clang wins, by about 2x cold. From an empty build folder with a full cache, ccache took 75, 72 and 57 s, since it does not
cache assets. Kiln ran no needless task: a source's edit ran one compile, the link and two parents, and the header's ran nine compiles.
In the one cold run that was sampled, guests' threads had 97% of the nodes' processor time. So the gap to plain lies there, in
preemption, file calls or the machines' noise; these were not told apart.

**16 machines** of four cores, with an eight-core client and round trips of 3 ms. Each row is one run.

| | Cold | One source | One header | One texture | Nothing |
|---|---|---|---|---|---|
| Kiln, a slightly earlier build | **175** | **12.7** | **9.9** | **7.3** | 2.3 |
| Kiln, with a machine's power cut after 33 s, and another cut off from 53 s to 93 s | 189 | **9.4** | **10.8** | **13.7** | 2.2 |
| Native with distcc, and assets on the client | 119 | 2.9 | 3.1 | 1.5 | 0.3 |

The cold target is 1.20x the larger of work per core and the critical path. By Kiln's own times for its tasks those are 87 s and about 85 s,
so 175 s is **2.0x**. One file takes 78 s, and starts late: all but two compiles had ended after 104 s. distcc wins here too.
It now [starts earlier](figures.md#order).
[The journal](game.md) says what else is slow.

In the run with faults, the first machine held the parent of the game's compiles, and the second led a shard. Both outputs were byte-identical
to those of all the other builds, on one machine and on 16, and each linked program found its game.
On one machine, `bench/game.py faults --fault-after-s 200` kills one of the four nodes and later freezes another for 30 s. Its one finished
run took 773 s, and gave the same bytes.

## Speed against native

Processor time in Kiln over that of the same code built natively, in three runs of `bench/speed.py` on a 32-core AMD EPYC
virtual machine. Today's `clang` row ran at the same time as today's other rows, and the machine was not steady: repeats differ by up to half.

| | Target | Today | At `d42fcdc` |
|---|---|---|---|
| BC1 (`texpresso`) | 1.6x: met | 1.40, 1.32, 1.33 | 2.74, 2.79, 2.72 |
| BC7 (`block_compression`) | 1.6x: met in two runs of three | 1.46, 1.84, 1.37 | 2.37, 2.29, 2.48 |
| The same two with `canonical_nans` | | 2.82, 2.74, 2.96; 2.28, 2.40, 2.30 | |
| PNG decoding (`image`) | | 1.54, 1.57, 1.64 | 1.64, 2.12, 1.61 |
| Lanczos resizing (`image`) | | 1.91, 2.04, 1.62 | 1.97, 1.90, 1.94 |
| `oxipng` | | 1.91, 2.30, 2.12 | does not build |
| `zstd`, level 12 | | 2.42, 3.60, 2.82 | does not build |
| `powf` | | 1.69, 1.93, 2.31 | 18.5, 16.6, 19.6 |
| `blake3`, which natively has its own assembly | | 5.8, 8.3, 8.0 | 4.0, 7.3, 5.5 |
| clang 22, `-O2`, on 64 of ScummVM's files | 1.9x: **missed** | 2.37, 2.43, 2.38 | cannot run |
| esbuild, bundling three.js, on one thread | | 4.45, 3.98, 4.32 | cannot run |
| A lookup of a path three names deep, when the task has made it before, µs | 1: met in two runs of three | 0.88, 1.57, 0.81 | 3.2, 4.2, 3.0 |
| The task's first lookup of that path, with the tree in the node's memory, µs | 1: **missed**, and slower than it was | 4.8, 6.9, 4.0 | 3.4, 3.6, 3.1 |

Crates work on one generated texture of 1,024 pixels square, and time themselves. A tool's time is all that its node uses for a job
of one command, once the tool is compiled. For clang, about a tenth of that is outside its own code.

- **clang.** Checks for preemption are about 15% of its time. Inlining, huge pages and `wasm-opt` gained little or lost:
  [the journal](native-speed.md) has each. On a busy Intel machine the same row gave 2.22 and 2.28.
- **A first lookup** now also adds a row to the task's record of what it observed, which is what lets its result be reused.
  The table's lookups are older than [some trimming](host-calls.md). On a busy Intel machine that took a first lookup from 3.5, 2.7 and 3.0 µs to **1.4, 1.4 and 1.6**, and a
  repeated one from 1.2, 0.8 and 1.1 to 0.5. The rows for clang and esbuild have not been run since.

## What the bug fixes cost

`bench/run.py release commit warm --seed 7` on one machine of 32 cores, three times each and in turn. Each figure is the median, and then the range, in seconds.

| | bdb6977 | 0630e38 |
|---|---|---|
| `release`, cold | 31.5 (31.4 to 31.5) | 32.3 (31.8 to 32.6) |
| `commit` | 2.20 (2.12 to 2.79) | 2.20 (2.18 to 2.43) |
| That commit's whole build, warm | 28.9 (28.8 to 28.9) | 29.0 (28.8 to 29.2) |
| A first put of 200,000 small files (`bench/folders.py`) | 2.37 (2.22 to 2.44) | 3.77 (3.71 to 4.12) |
| A second put of them | 1.26 (1.23 to 1.39) | 1.42 (1.41 to 1.44) |

A cold build takes about 3% longer, a first put about 60% and a second about 13%. Which fixes cause that has not been traced. The other two are unchanged, within their ranges.
