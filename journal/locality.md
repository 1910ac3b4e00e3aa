# Running tasks near their inputs

**Problem.** A warm `farm` release read 74 GB, wrote 7 and moved 63; a cold one moved 79. A restart emptied every cache. The targets
are twice the outputs, plus 25% of the bytes read when warm and 60% when cold. Below, *percent* is always what moved beyond twice the
outputs, as a share of the bytes that tasks read of the workload's objects.

## Where the bytes went

`bench/locality_model.py` simulates the full-size release with the real layout of packs. These are means of seeds 1 to 3, in GB.

| | Before: cold | Warm | With overtaking: cold | Warm |
|---|---|---|---|---|
| Textures, on a node that lacks them | 19.2 | 16.1 | 11.8 | 4.6 |
| Sources, likewise | 10.1 | 8.1 | 3.7 | 2.2 |
| Shared headers, once for each node that reads them | 25.5 | 13.2 | 22.0 | 3.8 |
| Rounding to whole chunks, estimated at 45 KB a read | 4.6 | 2.6 | 4.1 | 0.7 |
| All inputs | 59.4 | 40.0 | 41.5 | 11.3 |
| Of that, what another node on the machine had fetched | 12.9 | 8.7 | 11.5 | 2.2 |

Outputs add 7 GB for their second copies and 7 for their parents' reads, and everyday jobs read about 4. That gives 77 and 58 GB, where
79 and 63 were measured. Eviction plays no part: a node fetches about 60 MB in a build, and has 2 GB.

So the cause was placement. It took the job's first task and looked for a free slot on a node near it. But once the farm is full, slots
come free one at a time, and the one that does is near the first task a few times in a thousand. Only the first 6,000 tasks had a choice.

## What was built

- **A free slot takes a task that is near it** (`scheduler/queue.rs`). The first task still picks the node, as fairness and preemption
  require. Then the best of the job's tasks that are near that node may *overtake* it. Its path may be shorter by half of the first's own
  time, or its largest input 16 times smaller. Of new tasks, a node takes the one of which it holds most.
- **A task that can afford to waits for its node** (`scheduler/shares/delay.rs`). This is delay scheduling, with slack in place of
  a fixed delay. Slack comes only from tasks of the job that are running now. The whole job's last time would not do: a rebuild that reuses
  nearly everything would seem to have 30 s to spare.
- **Near** means the node where the task's [counterpart](hints.md) ran, which works for a whole tree and without read hints too. If
  the inputs are new, it means up to eight holders of ranges from 128 KiB, where it was three from 1 MiB. If they are the same, holders are not
  looked up at all.
- **The cache outlives a restart** (`disk/cache/`). Each file has an index beside it, of 24 bytes a chunk. Neither is fsynced or has a
  checksum, since every read was verified already. Excerpts are kept there too, with their proofs: on `thousand` they are most of what is read.
  Merkle nodes are still fetched again. Their holders' replies say where packs are, and without those a node would ask the catalog.

## The designs, compared

The shape is a tenth of the farm: 100 nodes on ten four-core virtual machines, with 2,000 tasks, 5.4 GB of data and files of full size.
The commands are in [performance](figures.md#bytes-moved). Seed 41, one run each, and every answer was right.

| Design | Cold: percent | Against the free farm | Warm: percent | Against the free farm |
|---|---|---|---|---|
| Before, `7fb9db6` | 78 | 1.05 | 50 | 0.96 |
| Overtaking, towards a hash of the inputs (`8f70a11`) | 84 | 1.03 | 24 | 0.96 |
| Overtaking, towards holders and the last node | 51, 54 | 1.03, 1.04 | 15, 14; 13 after a restart | 0.95, 0.96; 0.96 |
| **The same, and waiting** (a first form, in `8f70a11`) | it never waits | | **3** after a restart | 0.97 |

- **A hash needs no memory, and loses anyway.** It ignores holders when cold. Its nodes are loaded unevenly, which is likely why it moves more when warm.
  And siblings that name only a tree all hash alike.
- **Waiting was expected to be needless,** since overtaking meets the target here. But on `thousand` with 100 nodes, overtaking alone had 21%
  warm and **29%** after a restart, and waiting had 4% in two runs. The build took 31.7 and 31.8 s without, and 31.1 s twice with.
- **A home for siblings** (`31450c7`) sent each run of new tasks that name a tree to one node, since one folder's sources include the same
  headers. A cold `sources` moved 1.87 GB for 1.99 on 100 nodes, and 4.40 for 4.75 on 200. It was also 2 s slower both times, on a busy machine.
  It was removed.
- **A wrong guess:** that a task which reads under 64 KiB need not return to its node. Those are about half of `thousand`'s, and it stayed at 52%.

## What it costs elsewhere

`box` is eight nodes with a deep backlog, where there is little to gain. These ran in turn on a 32-core machine that ran nothing else, at `cecef8f`,
with and without overtaking and waiting. Its host was noisy: two runs without and one with passed a limit of 150 s for the whole list, and gave no figures.

| Against the free farm; MB moved | Without, one run | With, two runs |
|---|---|---|
| `release --tasks 7000`, cold | 1.139; 1,128 | 1.113, 1.072; 960, 977 |
| Warm | 1.062; 1,032 | 1.101, 1.061; 709, 712 |
| `sources --tasks 4000`, cold | 1.646; 589 | 1.607, 1.510; 582, 583 |
| Warm | 1.384; 360 | 1.399, 1.355; 272, 269 |
| `builds.py assets`, cold | 1.034; 4,087 | 1.081, 1.052; 2,694, 2,661 |
| Warm | 0.965; 3,360 | 0.990, 0.951; 2,493, 2,602 |

Only the cold `assets` was slower both times. With sleeping tasks on a busy machine it went the other way on three seeds: 1.12, 1.13 and 1.31 without, and
1.08, 1.13 and 1.24 with. `files` came last in the list, and failed in every run. When that was repeated elsewhere, the cause was the user's storage
quota, which the builds before it had filled.

Two costs were not measured. A waiting task has an entry on the leader for each node that it is near. And a parent looks up more ranges than it did,
which is why its first eight children keep the old limit of 1 MiB.

## How it scales

| The model, in percent, seeds 41, 43 and 47 | Before: cold | Warm | With overtaking: cold | Warm |
|---|---|---|---|---|
| 100 nodes | 74, 73, 72 | 48, 49, 46 | 54, 52, 50 | 14, 15, 14 |
| 1,000 nodes | 81, 76, 84 | 56, 53, 59 | 56, 53, 57 | 17, 16, 17 |

For seed 41 on 100 nodes the model is within five points of every real run. So the full farm should move up to seven points more than its
tenth when cold, which leaves little margin, and up to three more when warm.

## A first build without hints

With `--no-hints` a task names a 40 GB snapshot and nothing more, and in a first build it has no counterpart. Nothing said what it would read, so
nearly all its own input moved, and each node fetched its headers: 92% for seed 41, and 82% for seed 43.

| Option | |
|---|---|
| Stop a task at its first large read, and start it again near that | Not built. Nearly every task would start twice. |
| One cache for a machine's nodes | Not built. It would save about 17 points here, and nothing on a farm with one node on each machine. |
| Put a result's second copy on its parent's node | Not built. It would save 9 points if the parent reads the result. Often a sibling does, and a wide parent's disk would fill. |
| **The parent runs each child as far as its first read, with no effect** | Chosen (`node/hints/dry_runs.rs`). That read then places and orders the child, as a hint would. |

These are cold builds of seed 43 on four-core virtual machines, one run each. Every answer was right.

| | Percent | Against the free farm | Against the bound | Everyday p99 over bound, s |
|---|---|---|---|---|
| 100 nodes on 10 machines, before dry runs | **82** | 0.96 | 1.12 | |
| The same with dry runs, `7aa9a23` | 50 | 0.91 | 1.06 | **0.92** |
| The same with hints, a little later | 47 | 0.92 | 1.07 | **0.46** |
| 440 nodes on 40 machines, with dry runs, `7aa9a23` | 48 | 1.098 | 1.23 | **1.83** |

Both targets are met at these sizes, the time only just. On 440 nodes the first 3,035 tasks waited 1.0 s for data on average, and the task that ended last
waited 4.9 s for a slot, since nothing says that it is the longest. The whole farm, which took 1.21x before dry runs, was not run here.
