# `kiln ninja` on a farm

## The question

`kiln ninja` has only run on one machine, where all nodes share a page cache, there is no network, and the client has 32 cores. Only separate machines can answer these:

- Can a four-core client keep 128 cores busy, and take in their outputs as quickly as they come? distcc and Icecream cannot, if preprocessing takes over a 32nd of a compile.
- What does it cost 32 empty machines to fetch the compiler and the headers, a file at a time?
- What does the loss of a whole machine cost?

The targets are stated for 32 four-core machines and a four-core client, so no smaller farm will do.

## Method

33 virtual machines (AMD EPYC, four cores, 16 GiB), 2 ms apart, for 90 minutes. Their network is a tunnel that uses their own cores, and their speeds differ: one compile took from 62 to 77 s.
Each of 32 ran one node with four slots, `distccd` and `iceccd`. Everything ran in turn through `bench/ninja_project.py`, with gcc 12 and Debian 12's sources. Every run is shown.

- **A** is a release build of 6025bc03's changes, before they were rebased. It lacks hard links and native read-ahead.
- **B** is one of 617d55c0's, likewise, on emptied nodes. It adds read-ahead and [estimates](ninja-start-order.md).

Times leave out configuring, and a first capture of 6.7 GB, which took 54 s and 50 s. *Known* means `--no-cache` in a new folder after an earlier build: every step runs, but the farm knows their times and has their inputs.
The bound is the larger of work per slot, by Kiln's own times, and the longest path. For the game that is its longest compile in that run, plus a plain link of 9 s.

## Results

| Seconds | The game, 4,685 steps | LLVM, clang and lld, 4,795 steps | Target |
|---|---|---|---|
| Cold, A | 113; bound 71: **1.59x** | **Hung.** The job took 349; bound 237 | 1.15x |
| Cold, B | 132; bound 86: **1.54x** | 377; bound 240: **1.57x** | |
| Known, B | 97; bound 81: **1.20x** | 287; bound 233: **1.23x** | |
| distcc's pump mode | 113, so cold is **1.00x and 1.17x** | 484, so cold is **0.78x**, and known 0.59x | 0.5x, or 1.15x the bound |
| Icecream | 135 | Stopped at 870, with 90% of compiles done at 565 | |
| An empty folder, A | 11.8; ccache 18.0, or 16.7 with `-j 160`: **0.66x** | 25.0; ccache not run | 0.5x |
| One source edited, A | 16.5, 15.1, 14.2; Ninja 9.5, 10.0, 9.9: **5.3 more** | 50.0, 55.1, 53.0; Ninja not run | 1 more |
| Nothing changed, A | 0.15, 0.14, 0.13; Ninja 0.23, 0.26, 0.20 | 0.30, 0.28; `ninja -n` 0.45, 0.46, 0.35 | 0.3 more |
| Known, B, with the root's machine cut off at the peak | 85, against 97 | Not run | 5 more, plus its longest step |

The root restarted elsewhere about 4 s after the cut. The cut cost nothing because the longest compile was on another machine, so this is a mild test.

With A, and no tuning, Blender's 4,830 steps took 333 s and QEMU's 10,098 took 178. One machine had been lost just before QEMU's run, and came back empty during it.
Both have steps that always run, so building again took 27, 12 and 10 s for Blender, and 2.4, 2.3 and 2.6 for QEMU.

### Outputs

No whole local build was made, since LLVM's would take two hours on the client.

| Kiln's against | Differ |
|---|---|
| Ninja with Icecream, LLVM, as far as it got | 0 of 5,233 |
| The same, the game | 2 of 4,685: `version.cpp.o`, which has the date, and the program |
| Ninja with pump mode | 15 of 4,685, and 12 of 5,394. Not traced. It moves the sources and drops `SOURCE_DATE_EPOCH`. |
| Plain Ninja after the game's edits, in Kiln's folder | 0 |
| Commands run again on the client: QEMU | 0 of 142 |
| The same, Blender | 1 of 219: a `.gch`. Two local runs of it were not compared. |
| Its own, between A, B, known, reused and cut off | 0 |

### The rivals

- Debian's pump mode fails on each file under Python 3.11. Its C extension was built again with `PY_SSIZE_T_CLEAN`.
- On LLVM, one remote failure then demoted it to plain distcc. That run was stopped at 442 s, with 74% of the steps done and the client full. Plain distcc was not run by itself.
- With generated headers first and no demotion, 160 generators at once ran the client out of memory. The third run added a pool of five for generators and links, and is the one above. A few files still compiled locally.
- Icecream kept the client full of preprocessors. It also compiled some files there, one at a time, which made its last four minutes. That is probably its second compile of whatever warns, which the script now turns off. It was not run again.
- ccache was filled in depend mode with objects from an earlier build.

## Bottlenecks

Processor time is not one: for LLVM, the 32 machines used 29,600 to 30,400 s under Kiln and 30,400 under pump mode. The nodes' own processes took 2 to 3% of that. Kiln's client averaged under 0.6 of a core.

| Miss | Measured cause |
|---|---|
| The game, cold | All but three steps are done at 36 s. `ztriangle.cpp` takes 62 to 77 s, and first queued for 14, since its source is small. The link takes 29 to 30 s, against 10 on a node that has its 4,684 objects. **Read-ahead did not help it.** |
| LLVM, cold | `Registry.cpp` has 29 KB, takes 90 to 105 s and started at 231 and 242 s. From 10 to 36 s the farm waits for one compile of TableGen. 16 s pass outside the job. |
| LLVM, known | That wait for TableGen, and a last link of 19 s. A perfect order would take 258 to 267 s. |
| An empty folder | The root: 4.9 s of fetching and 4.2 of computing for the game, and 5.6 and 6.2 for LLVM. LLVM's client also uses 65 s of its four cores. |
| One edit | Of 14.2 s, 2.3 are outside the job, and 0.6 are the root's fetching. The two steps take 11.2, against Ninja's 9.9. In LLVM, a `restat` step splits the build into two jobs, of 19 and 27 s. |
| Blender | Five compiles ran out of their first 2 GiB after 45 to 100 s, and began again. One then took 189 s. The nodes had 3.5 GiB a slot. |
| QEMU | A chain of generators waited 75 s behind compiles, and a 56 s compile followed it. 31 links ran twice, [for their empty response files](ninja-times.md). Both have been changed since, but not timed. |

## What broke

**The client hung for ever when its shard changed leader.** The watcher polled its join of the root only between looks at the job. It could leave that future in the middle of a search for leaders, holding the lock, and its next call then had no way to find the new one.
The join now has a task of its own. The cause was read from the code and the times of the logs; no test provokes it. It showed here because leaders on busy nodes hand over: four did in that one build.

## Still open

- Fetching a link's inputs at once would save the game 19 s.
- A step that is sent back to the client voids all that follow it, but the job runs on to its end. With a `.git` or a `~/.gitconfig`, that is LLVM's version header. The client here had neither, so that cost is not in these figures.

## After the rewrite: the question

The client now owns the graph, and the farm replays its generators. Two targets are stated for 32 four-core machines, and one machine has neither their cores nor their cold caches:

- Does a cold build from a four-core client come within 1.15x of its bound, and how does distcc do?
- Do eight such clients, which build one new commit with an edit each, take half the time of distcc with ccache?

## After the rewrite: the answer

**Both targets are missed.** The farm had 32 four-core virtual machines and the clients eight more, 2 ms apart, for 18 minutes. The code is a release build of 48e6dd46, run by `bench/real_projects.sh`.
distcc had five jobs on each machine, without pump mode. *Known* is `--no-cache` in a new folder, after an earlier build. The bound is the longest path by that run's own times, which exceeded the work per slot.
Each cell is one run. Of 109 sampled steps that were run again on the client, none differed from Kiln's.

| One client, seconds | OpenTTD, 767 steps | LLVM's `opt`, 1,332 steps |
|---|---|---|
| Cold; its bound | 62.7; 50.0: **1.25x** | 112.0; 72.8: **1.54x** |
| Known; its bound | 48.6; 38.7: **1.26x** | 94.9; 71.5: **1.33x** |
| distcc | 52.0 | 120.0 |
| The client's processor time: Kiln, cold; distcc | 49; 104 | 68; 268 |
| Cold: when half, 90% and all of the farm's steps had ended | 25, 28, 47 | 44, 61, 90 |
| Cold: busy slots of 128, in each tenth of the build | 4, 18, 34, 130, 71, 3, 1, 0, 0, 0 | 54, 1, 4, 110, 129, 83, 3, 1, 0, 0 |

OpenTTD's cold build was the cluster's first. The farm mostly waits, at both ends.

| Where the time over the bound goes | |
|---|---|
| Generators and their replays, in turn | OpenTTD's compiles began after 17 s cold and 12 s known, where the longest path has 5 and 2 before them. Four or five rounds of replays came first. LLVM's began at 34 to 38 s, and the path has 17 to 20. |
| TableGen | `.kiln-remote` named it, but 22 steps fell back, and its steps ran on the client and were then replayed. The reasons were not kept. |
| A long compile with a small source | `PassBuilder.cpp` takes 35 s. It became ready at 36 s and began at 55. In the known build it began at once, by [the farm's memory](ninja-start-order.md), which is the whole gain of 17 s. |

The last link runs on the client, for 12 to 21 s, and is in the bound.

Eight users then built OpenTTD at once, at one path, after a change to its main header and an edit each.

| Eight clients | First commit | Second commit |
|---|---|---|
| Kiln: mean, and range | 83 s, 71 to 92 | 68 s, 57 to 76 |
| distcc with ccache | 94 s, 90 to 100 | 93 s, 86 to 98 |
| The ratio, where the target is 0.5 | **0.88** | **0.72** |
| Runs on the farm, of 416 distinct compiles | 1,924 | 1,510 |

One build alone takes 49 s with a bound of 39, so half of distcc's time is nearly out of this project's reach. But **equal work ran four times.** Each edit gives a client its own tree, so steps are only similar, and not equal.
Four fifths of the repeats began after another client's run of that compile had ended. By reading, a step looks for a result when it is spawned, and not again when it gets a slot. To look again then is the next thing to try.

## Why equal work ran four times

[A task waits for a similar one](similar-tasks.md) of another job, and then looks again. So a second look existed, but most tasks never got it.
`bench/colleagues.py` shows that on one machine: eight users build one commit with an edit each, on 40 slots, and each compile only sleeps. Every output was right.

| Cause | Change |
|---|---|
| A job waited 2 s in all for another user's queued tasks, which is less than one compile takes. A task also gave up on a running one 20 s after its own wait had begun. | Once it has seen any of them run, a job waits until it has had no result for 20 s (1fda579a). |
| Only a job of 32 open tasks waits, by the ledger's count. But children are looked up before their spawns commit, so a whole batch could pass for a small job's, and run. | The children that have been looked up count too (f641b727). |

These are unoptimised builds, on a machine whose load was 60 to 200. The runs were not in turn, and some were side by side.

| 96 compiles of about 4 s | Runs of compiles | A build's mean, s |
|---|---|---|
| The limit: each distinct compile once, on full slots | 104 | About 12 |
| Before | 353, 243, 158 | 48, 34, 27 |
| The longer wait alone | 219, 306 | 34, 36 |
| And counting the uncommitted spawns in one search (e14b42d2, removed) | 179, 272, 249 | 37, 39, 42 |
| **And counting all that have been looked up** | **109, 124, 114** | **18, 21, 22** |
| Every source differs, so each wait is in vain: before; after | 768; 768 | 88; 76 |

With 128 compiles of about 7 s, which is nearer to OpenTTD, an optimised build from before ran 796 compiles in 140 s, at a load of 200 or more. Afterwards it was 157 in 45 s, where the limit is 136 in about 27.

**A wrong guess:** the short wait was thought to be the whole cause, and by itself it gained nothing that shows above. The second cause was found in the list of tasks, where two jobs had run everything from their first second.
The second change was not measured without the first. Counting within one search failed, probably because a batch's spawns reach the leader in several.

What is left are each job's first few tasks, which miss before the job is large, and the waits for a colleague's edited source, which end in a second round.
Another user can now hold up a large job for 20 s with one running task, where queued tasks gave them 2. **This has not been run on separate machines or with real compilers,** so the ratio to distcc is still the one above.
