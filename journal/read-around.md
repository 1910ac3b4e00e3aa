# A cold build over a source tree

**Problem.** A cold `sources` took 1.58x the free farm on 1,001 nodes, where an earlier run took 1.21x and 440 nodes took 1.12x. No trace of that run was kept,
and **nothing here ran on more than 400 nodes**. So what follows is its likely cause, and not a proven one.

## Where the time goes

Two causes were found.

**The first tasks' wait for headers delays all the others.** Every slot waits at once, so the job ends that much later. Later tasks wait a tenth of a second.
On a miss, a node made [up to three calls](read-ahead.md#files-in-no-order) to the pack's holder: for the file, for suggestions, and for what was suggested. When all nodes begin together,
a file becomes popular only as they all miss it, so suggestions came late and one or two at a time. A referral spares the holder the bytes, but not the call.
The busiest holder's work therefore grew with nodes times files. In the 1.58x run it sent 696 MB, which is 11 s at the rate beyond which it referred readers elsewhere.

**The order is luck.** Nothing says which tasks are long, and parents race to spawn. `check.free_farm_ms` with the root's children shuffled 21 times gave these, against its time for the order as written:

| Least, median, most | No wait | The first tasks wait 2 s | 4 s |
|---|---|---|---|
| The farm's workload: 1,000 nodes, seed 49 | 0.98, 1.02, 1.08 | 1.08, 1.11, 1.16 | 1.14, 1.17, 1.24 |
| 144 nodes, seed 201 | 0.93, 0.96, 1.03 | 0.98, 1.03, 1.10 | 1.03, 1.09, 1.17 |
| 40 nodes, seed 301 | 1.02, 1.15, 1.21 | 1.14, 1.23, 1.30 | 1.24, 1.31, 1.39 |

So the target of 1.10x needs a wait of under 2 s, and a few runs' ratios cannot compare two designs. The first tasks' wait can.

## Options

A simulation ran the farm's workload on 1,000 nodes in lockstep, with siblings on one node. It counts files' chunks, and not trees' nodes. A node needs 10.5 MB in all.

| On a miss, also fetch | Waits in a first compile | A node's calls to holders | Calls to the busiest pack | MB a node |
|---|---|---|---|---|
| Nothing | 167 | 774 | 90,000 | 10.5 |
| What the holder suggests, as before | 99 | 1,024 | 102,000 | 14.4 |
| The folder's leaf, once a task's misses in it have cost as much at 128 KB each | 107 | 414 | 49,000 | 15.8 |
| The leaf, at a task's second miss in it | 63 | 226 | 18,000 | 20.1 |
| **The leaf, from a task's second miss in the folder** | 39 | 139 | 7,300 | 21.5 |
| The leaf, always | 31 | 89 | 6,900 | 23.3 |

Better suggestions were simulated too: ranked by their counts, and asked for only at a reader's 1st, 2nd, 4th miss and so on. At about 22 MB they still made 300 calls.

The chosen rule (`objects/read/ahead/around.rs`) needs no call of its own and no state on the holder, so it replaced the suggestions. It asks for more misses in a folder
of very many files, or of large ones. If a folder was gathered from many tasks' results, its leaf takes a call for each pack.

Holders also referred a reader of small files to peers that *they* had named to it before, so each holder chose different ones. Now each picks the earlier reader whose address is
closest, which prefers the same machine, and holders agree without knowing of each other. A fetch of a whole leaf counts in full against what a holder serves itself.

## Measured

Every answer was checked and right. *Before* is `ad82dd6`. The workloads are from `bench/locality.py workload sources --profile thousand --nodes N --seed S`, with `--compute sleep`.

**144 nodes on 48 one-core virtual machines,** with round trips of 2 ms or more. That is about the farm's share of a processor for each node. Three clusters shared the machines, and their runs began 14 s apart.

| Seeds 201, 202, 203 | Before | Read-around | **And the closest peer** (`fee7277`) |
|---|---|---|---|
| First tasks' mean wait for data, s | 3.95, 4.10, 3.21 | 2.58, 2.58, 2.60 | 1.97, 2.15, 1.91 |
| Busiest sender, MB | 259, 210, 207 | 284, 278, 270 | 90, 123, 100 |
| Nodes' processor time, s | 133, 135, 134 | 119, 128, 115 | 119, 117, 110 |
| Moved, GB | 2.1, 2.3, 2.2 | 3.3, 4.4, 3.6 | 3.2, 4.1, 3.3 |
| Never read, GB | 0.4, 0.4, 0.4 | 1.6, 2.4, 1.7 | 1.5, 2.3, 1.6 |
| Against the free farm | 1.11, 1.30, 1.27 | 1.18, 1.27, 1.20 | 1.11, 1.32, 1.23 |

**The wait halved, but the builds' times do not show it, and half again as many bytes move,** or more. That is 28 to 40% of the bytes read, where the target is 60%.
Those ratios are a poor test, through two faults in the set-up. A run's last seconds fell in the next but one's first, and in the chosen design's first run that held up the root for 1.4 s.
And seeds 202 and 203 were not first builds. Their tasks had the same paths as an earlier seed's and unrelated times, so their [hints](hints.md) were probably all wrong. In the one such run that was looked at,
half the slots stood idle while tasks had yet to start, as they would under delay scheduling. Nothing stops a job from trusting hints that its finished tasks have disproved.

**On eight shared cores,** with a new cluster for each run. Runs overlapped here too.

| | Before | After |
|---|---|---|
| `sources` on 40 nodes, seeds 301 to 303: against the free farm | 1.03, 1.13, 1.06 | 1.19, 1.10, 1.03 |
| First tasks' wait, s; moved, GB | 0.76, 0.91, 1.03; 0.47, 0.47, 0.44 | 0.71, 0.73, 0.95; 0.70, 0.73, 0.66 |
| `sources --nodes 130` on 400 nodes, so all tasks start at once; one run: wait, s | 17.9 | 12.3 |
| Nodes' processor time, s; moved, GB; busiest sender, MB | 200; 3.0; 361 | 156; 6.7; 157 |
| The busiest store without a replica, over the median one: processor time, s | 1.17 | 0.59 |
| Descriptors a node | 108 | 158 |
| `farm`'s `release` on 24 nodes, seeds 311 to 313: against the free farm | 1.05, 0.88, 1.01 | 1.03, 0.88, 0.99 |
| Moved, GB | 0.99, 1.14, 0.94 | 1.01, 1.15, 0.96 |
| With `--no-hints`, seeds 321 to 323 | 1.20, 1.04, 0.93 | 1.12, 1.02, 0.97 |
| Moved, GB | 1.33, 1.26, 1.09 | 1.33, 1.15, 1.17 |

With real compute (`bench/run.py sources sources-commit --nodes 3 --slots 2 --tasks 1500`, seeds 401 to 403), the cold builds took 10.1, 9.4 and 11.2 s before, and 10.1, 9.8 and **35.0 s** after.
Seed 403 was then run 15 more times: 10.5 to 15.2 s before, and 10.9 to **24.8 s** after, with 65 to 69 s of the nodes' processor time on either side. Other programs were using those cores.
In the nine runs where that was measured, the time rose with their use on both sides alike.

**On a 32-core virtual machine with a contended host,** `ad82dd6` and `1ca3d52` then ran in turn: `bench/run.py sources --seed S`, with seeds 82101 to 82103, and again with `--profile thousand`.
The time allowed was too short, so a dash is a run that was cut off, and the `thousand` figures are of different seeds, with their answers unchecked.

| | Before | After |
|---|---|---|
| `box`: against the free farm | 1.65, 1.47, – | 1.46, 1.48, **1.73** |
| Moved; never read, GB | 2.6, 2.6, –; 0.4, 0.4, – | 2.6, 2.5, 2.6; 0.3, 0.3, **60** |
| `thousand`: against the free farm | 2.49 | **2.68** |
| Moved; never read, GB | 21; 6.5 | **41; 123** |

So no gain in a build's time has been shown anywhere, and on one machine it may be a loss. **More bytes were "never read" than moved, which is a bug that is not fixed.**
By reading, `Records::has` does not look among the hot chunks. One that the disk's cache has evicted then counts as a miss at every read, and its leaf is "fetched" from memory again and again. That was not reproduced.

## Why half of what it fetches is never read

The target is 15%. The simulation was run again for the farm's workload, with 40 nodes of 21 compiles each, and leaves of 40 files.

| On a miss, also fetch | Waits in a first compile | A node's calls | MB a node | Never read |
|---|---|---|---|---|
| **The leaf, from a task's second miss in the folder** | 35 | 104 | 25.2 | 53% |
| The leaf, at the node's 4th miss in it | 100 | 243 | 26.0 | 54% |
| At its 12th | 183 | 588 | 18.8 | 37% |
| At its 20th | 207 | 769 | 14.1 | 16% |
| As now, but only files under 8 KB | 148 | 508 | 14.7 | 19% |
| Under 4 KB | 188 | 705 | 12.7 | 7% |
| Nothing | 217 | 894 | 11.8 | 0 |

**The target is missed on purpose.** Both ways to reach it take five to seven times the calls, to save 11 MB a node, which is a tenth of a second of a gigabit link. On the farm, calls are what is short, and not bytes.
Plain code over large blobs wastes little: `release --no-hints` on 24 nodes never read 3 of 133 MB.

## What is left

With many nodes on few cores, the processors are the limit: they were over 90% busy throughout the wait. A task costs about 34 ms on 150 nodes, of which 13 is the store's threads, 13 the guest's
and 7 the control thread. No function has more than 7% of any of them. At that cost, `thousand`'s 20,000 tasks need 21 s of each of 32 cores, so one machine cannot come near 1.10x.
A holder's work still grows with its readers, by a handshake and a few calls for each.
