# Runs on separate machines

One machine cannot test fsync, hold three copies of 40 GB, or show what a real link costs. These runs were
on virtual machines with 4 GiB of memory a core. Their processors differ by up to a factor of two, and their
traffic goes through tunnels that use their own cores, so the network is slow. With 100 four-core machines
all busy at once:

| For one machine | Slowest | Median | Fastest |
|---|---|---|---|
| One plain TCP stream, MB/s | 70 | 126 | 352 |
| Eight streams to eight others, MB/s in all | 242 | 378 | 660 |
| BLAKE3 of cached bytes on four threads, GB/s | 13 | 23 | 34 |

Every cluster was made like this, with fsync and TLS on:

    bench/farm.sh plan PLAN NODES_EACH HOST... -- FLAGS
    TRACE=1 bench/farm.sh start PLAN HOST DATA LOGS       # on each machine; no TRACE for data.py
    kiln cluster found --dir PLAN                         # then copy PLAN to wherever clients run

## Power loss and partitions

Six two-core machines had one node each, in two shards, with `--slots 24 --set store.repair_delay_ms=1000
--set store.hold_ms=5000`. A power loss killed the node and dropped every write to its folder that was not
fsynced. Traces were on another disk, and the load on a seventh machine.

    kiln-faults load --cluster PLAN --out RECORD --duration 270s --seed 1
    kiln-faults check RECORD --traces TRACES --timeline TIMELINE --skew 50ms

Each run had the same eleven faults in 220 s: three power losses of all six machines at once; three of one
machine, one of them behind a 12 s cut; a cut of 31 s or more; a split into halves; and a one-way cut each way.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit, seed, seconds of load | fb80d6d, 1, 270 | fb80d6d, 2, 240 | ac260ab, 1, 270 |
| Jobs that succeeded | 869 | 1,678 | 2,245 |
| Accepted attempts | 7,187 | 13,115 | 16,670 |
| Reads, and those while a node was dead | 23,623, 1,294 | 35,981, 1,918 | 43,254, 2,457 |
| Cancels by clients, and by guests | 186, 513 | 418, 1,007 | 487, 1,295 |
| Zombie attempts | 8 | 21 | 34 |
| Slowest restart after a power loss (2 s allowed) | 0.65 s | 0.90 s | 0.68 s |
| Slowest restart after silence (5 s) | 0.59 s | 3.80 s | 3.68 s |
| Slowest stop after a cancel, in reach (2 s) | 9 ms | 19 ms | 24 ms |
| And out of reach (10 s) | 6.7 s | 4.8 s | 6.8 s |
| Verdict | **25 violations** | every promise held | every promise held |

**Run 1 failed, and its record cannot clear it.** The checkers were given an incomplete account:

- 13 times a task finished and was run again, at a time for which the timeline listed no fault. None was
  accepted twice. Eleven came after 141 s. By about then one machine had lost its links to four others,
  unplanned, and it stayed so until the load's end; plain TCP dials failed too. The other two were on the
  node that had been cut off for 31 s, 3 s and 7 s after that cut was meant to end. Nothing measured its
  links then. But in run 2 a plain dial still failed 3 s after the same cut, and another link stayed dead
  for 57 s too long.
- 12 outputs had no attempt in the traces. The last ten seconds of that machine's trace were lost with the
  machine, and the other five nodes reran tasks of the job in question in those seconds.

So the test was wrong to take the schedule for the truth. Run 3 repeats run 1's seed, load and schedule, with
whole traces, while every machine dials every other ten times a second. Those dials show that each cut ended
on time, and the timeline was used as scheduled. No limit was changed. Runs 2 and 3 also pass the checkers of
ce6ab9c.

Checked independently: run 3 is as strict as run 1, and checking the three records again gives the same verdicts. The two
reruns after the long cut were of small tasks that had stopped 7 s and 4 s before every machine lost power. No join or parent
is seen to have had their results. But their node did have a start permit, so why it was so slow to commit them is not known.

Run 1 did show the cost that [recovery.md](recovery.md) describes. All three replicas of a shard lost power while
one was out of the others' reach. Each then waited to hear from *all* its peers, so the shard had no leader
for about 100 s, although a majority could talk. `kiln status` named the missing replica, and the shard came
back by itself with the link.

## Full-size data

At fb80d6d, with `KILN_CLUSTER=PLAN bench/data.py FIGURE` on an eight-core client. Each cluster had 24 machines
with one core, 4 GiB of memory and an 8 GiB disk (`--slots 6 --disk 7500MB`). The tree had a cluster to itself.
In the other, one machine had four cores, and joined two minutes into the blob.

| Figure | Put, MB/s | Read back, MB/s | Client's peak (under 512 MB) | Sent after the edit (under 3%) |
|---|---|---|---|---|
| `blob`, 40 GB | 118 | 331 | 340 MB | |
| `tree`, 40 GB in 500,000 files | 123 | 303 | 374 MB | 1.09% |
| `pack`, 8 GB | 141 | 394 | 325 MB | 0.01% |

No node passed 116 MB, guests included (`data.py memory`). A put makes three copies, so these rates are about
all that one machine's link carries. Many machines do better: see ingest, below.

`locality`, 72 tasks of 64 MB, had **39.2%**, 100%, 100% and 100% of its bytes local, against a target of 90%.
The miss was the cluster's first job, when every node also has to compile the module. That may be the cause; it
was not traced. Another guess was that a spawn's 50 ms to find where its inputs are is too short on a cold
node. But as the first job of three more fresh clusters of the same shape it had 99.8% each time: once with
50 ms, and twice with up to 500. The miss did not come back, so the longer wait was not kept. A stalled upload
can cause such a miss: see [spreading](spreading.md).

`spread`: 32 four-core machines each read all of a cold 1 GB blob.

| | Slowest reader, s | Median, s | Busiest sender's share of 29 GB |
|---|---|---|---|
| Default | 4.52, 5.01, 4.80 | 4.23, 4.80, 4.73 | 5.2%, 4.8%, 5.7% |
| `store.spread_fan_out=0` | 4.98, 4.64 | 4.21, 3.89 | 4.5%, 4.0% |

The target is 1.8 times one copy between two machines, and here it depends on the copy. `data.py` measured
17.2 to 17.7 s and printed 0.26 to 0.29, but its one stream had a slow link, which flatters Kiln. Against the
median stream (7.9 s) the default is 0.6. Against all that a machine's link carries (2.6 s) it is 1.7 to 1.9.
Pointing readers to each other gained nothing: with 32 nodes the blob's copies are on all of them already.

## The farm, first runs: 1,000 nodes on 100 four-core machines

Ten nodes a machine, with `--slots 6 --disk 700MB --memory 1GiB`, traces on, and an eight-core client.
Compute is `sleep`. `check.py` found every answer right in every run. All these runs came before 9049af3,
which keeps small jobs from queueing behind a wide job's spawns.

    bench/generate.py release --profile farm --seed 11 > cold.json     # and --salt 1, 2, 3
    kiln bench replay cold.json --ingest-part K/100                    # on every machine at once
    kiln bench replay cold.json --compute sleep --json > replay.json
    bench/check.py cold.json replay.json --slots 6000

The 100 parts of 54 GB took at most 12.2, 9.7 and 8.0 s in three ingests. The client's own pass, which hashes
everything again and sends about 60 MB, then took 54, 67 and 46 s.

*Adjusted* adds to the free farm the time to move and hash the bytes at the median rates above. Cold, that is
each distinct range and a second copy of each output, once: 1.3 s. Warm, it is the outputs alone: 0.2 s. For
`hot` it is 0.5 s. The targets are 1.25 cold and 1.10 warm, adjusted.

| Run | Commit, seed | Time, s | Plain ratio | Adjusted | Everyday p99 over bound | Moved, GB | Nodes' processor time, s |
|---|---|---|---|---|---|---|---|
| `release`, cold | fb80d6d, 11 | 45.0 | 1.22 | 1.18 | 3.8 s | 85 | 1,404 |
| | fb80d6d, 13 | 50.3 | 1.34 | **1.30** | 3.6 s | 84 | 1,125 |
| | ce6ab9c, 11 | 45.1 | 1.22 | 1.18 | 4.1 s | 86 | 1,048 |
| `release`, warm | fb80d6d, 11 | 43.1 | 1.17 | **1.16** | 1.1 s | 64 | 969 |
| | fb80d6d, 11 | 45.4 | 1.23 | **1.22** | 3.9 s | 71 | 1,111 |
| | fb80d6d, 13 | 58.9 | 1.57 | **1.56** | 2.6 s | 80 | 1,001 |
| | ce6ab9c, 11 | 42.8 | 1.16 | **1.15** | 3.8 s | 64 | 792 |
| `hot`, cold | fb80d6d, 12 | 45.0 | 2.21 | **2.15** | | 89 | 1,259 |
| `release`, warm, a plain machine cut off for 30 s | ce6ab9c, 11 | 47.7 | 1.29 | | 6.4 s | 73 | 989 |
| And with shard 0's leader's machine cut off | ce6ab9c, 11 | 44.6 | 1.21 | | 5.5 s | 62 | 900 |

The cuts began 8 to 9 s in, and added 4.9 and 1.8 s to the same cluster's warm run. The limit is 10 s plus the
longest interrupted task, and the aim 3 s. It was not noted which shard held the release.

The busiest machine, always a shard leader's, used up to 67% of its cores over half a minute (five samples), and
the median one under a third. None held more than 39% of its 16 GiB, page cache included. The largest node peaked at 417 MB.

What the misses seemed to show. The bytes were blamed, and [the second runs](#the-farm-again) found that mostly wrong.

- **Warm is hardly warm.** It moves three quarters or more of what cold does. Tasks read 81 GB, of which 42 GB
  are distinct, and each of 1,000 caches has seen a thousandth of that. The ten nodes of a machine each keep their own.
- **The time goes in the first ten seconds, and the last four.** In the traces of ce6ab9c, the longest tasks
  (31 s) started at 8.6 s warm and 12.1 s cold. After the last of them, parents took another 3.4 and 2.2 s to
  read their children's outputs, compute and finish.
- **`hot` moved 89 GB**, though its distinct ranges are 5.9 GB. Every node needs the 64 MB first part, which
  makes 64 GB; one copy for each machine would be 6.4 GB. No node sent more than 0.6% of it. The nodes' peaks
  add up to only 2,242 slots for 5,000 tasks, so tasks were waiting for their bytes.
- Seed 13 ran on a cluster that already held seed 11's data and `hot`'s, with its disks near their budget. Its
  warm run was slower than its cold one, and the cause was not found.

### Cancel

`generate.py cancel --profile farm`: about 30,000 tasks, of which 19,000 had started. Starts and stops are from the
nodes' traces, counted from the acknowledgement. Its time is that of the line `ingested`, plus `cancel_at_ms` and
`cancel_ack_ms`. The machines' clocks agree only to some tens of milliseconds.

| Run | Acknowledged in (500 ms) | Last start (before 0) | Last stop (2 s; 10 s if cut off) |
|---|---|---|---|
| fb80d6d | 163 ms | -113 ms | -7 ms |
| fb80d6d | 119 ms | -63 ms | 32 ms |
| ce6ab9c | 151 ms | -64 ms | 19 ms |
| ce6ab9c, one machine cut off 2 s before: the other 99 | 94 ms | -46 ms | 41 ms |
| That machine | | -1.9 s | 6.1 s |

## The farm again

The same shape and commands on another 100 machines, with `--disk 2GB`. These were faster: eight streams made 371, 505
and 704 MB/s (slowest, median, fastest), and BLAKE3 26, 33 and 38 GB/s. Overlapping ranges now count once, which leaves 23 GB
distinct in `release` and 4 GB in `hot`. So *adjusted* adds less: 0.6 s cold, and 0.2 s warm or for `hot`.

Every answer was right, by `check.py` or, for the two runs of 14abc45, by having the digest of a run that it had checked.
A star marks a fresh cluster's first job.

| Run | Commit, seed | Time, s | Plain ratio | Adjusted | Everyday p99 over bound | Moved, GB | Nodes' processor time, s |
|---|---|---|---|---|---|---|---|
| `release`, cold | f2e12eb, 21 | 43.4 | 1.25 | 1.23 | 2.0 s | 81 | 1,127 |
| | f2e12eb, 23* | 42.8 | 1.19 | 1.17 | 1.6 s | 80 | 955 |
| | b291014, 21 | 38.3 | 1.10 | 1.08 | 1.6 s | 84 | 901 |
| | b291014, 23 | 39.1 | 1.09 | 1.07 | 1.8 s | 85 | 873 |
| | b291014, 27* | 40.7 | 1.08 | 1.06 | 1.4 s | 83 | 871 |
| `release`, warm | f2e12eb, 21 | 42.8 | 1.23 | **1.22** | 1.5 s | 59 | 813 |
| | f2e12eb, 23 | 39.9 | 1.11 | **1.11** | 0.5 s | 61 | 859 |
| | b291014, 21 | 33.7 | 0.97 | 0.97 | 0.7 s | 61 | 689 |
| | b291014, 23 | 33.8 | 0.94 | 0.94 | 1.1 s | 62 | 755 |
| | b291014, 27 | 35.2 | 0.93 | 0.93 | 0.4 s | 62 | 658 |
| `hot`, cold | f2e12eb, 22* | 35.4 | 1.74 | **1.72** | | 84 | 1,157 |
| | f2e12eb, 24 | 34.9 | 1.71 | **1.69** | | 89 | 1,188 |
| | b291014, 22* | 34.4 | 1.69 | **1.67** | | 85 | 1,001 |
| | b291014, 24 | 39.4 | 1.93 | **1.91** | | 87 | 1,109 |
| Earning 0.7 ms a child, not 17 | b291014, 22* | 27.7 | 1.36 | **1.34** | | 98 | 1,237 |
| | b291014, 24 | 28.9 | 1.41 | **1.40** | | 102 | 1,193 |
| Earning 0.25 ms a child | 14abc45, 22* | 28.6 | 1.40 | **1.39** | | 103 | 1,278 |
| And `store.spread_fan_out=0` | 14abc45, 22* | 28.3 | 1.39 | **1.37** | | 101 | 939 |

In six samples of half a minute, the busiest machine used up to 55% of its cores and the median one up to 26%. The busiest
was always a shard leader's, or the client. None held more than 48% of its 16 GiB, page cache included. The largest
node seen peaked at 431 MB.

**The time went in spawning, not in bytes.** The traces were matched to the workload by each task's salt, to follow the
last task to end back to its spawn.

- At f2e12eb a parent waited up to 50 ms to learn where each child's inputs were, one child at a time. A parent of 618
  textures spawned its 30.6 s child at 11.2 s cold and 10.5 s warm. That child started within 10 ms. `hot`'s root took
  14.5 s to spawn 5,000. Meanwhile the median machine received at most 120 MB/s of its 505.
- b291014 [bounded the wait](excerpts.md). The release spawned all its tasks within 2 s. Cold, what is left is that the longest
  tasks wait their turn for 4 to 6 s. Warm, they are known and go first.
- It did nothing for `hot`. A parent earned waiting time by its children's inputs, and 68 MB earned 17 ms, which is just what
  a lookup cost. Changing that constant alone, in a copy of the binary, showed it. 14abc45 earns by the child.
- **`hot` is now short of processors.** With the changed constant the median machine was 71% to 93% busy for six seconds, and the
  root, which shares those cores, took 6 to 7 s to spawn. Guests hash 350 GB, and every node still fetches the common part for
  itself. *Adjusted* counts the hashing at native speed, as 0.1 s, but the nodes' processor time alone is 3 s of all
  400 cores. [The third runs](#the-farm-a-third-time) fetch it once for each machine.
- Not pointing readers to each other took the same time, in one run. It saved a quarter of the processor time, and the
  busiest node sent 3.4 GB instead of 0.4.

**Everyday jobs wait in a cold build's first two seconds.** At b291014 the worst of those took 1.6 to 2.5 s over its bound.
No later one took 1 s.

### `thousand`, with processors to spare

At f2e12eb, seed 31, one run each, on a cluster that had run `farm`. The last three have a new salt.

    bench/generate.py release --profile thousand --seed 31 --salt N [--tasks 100000 | --background-per-s 2000]

| | Time, s | Against the free farm | Everyday p99 over bound | Moved, GB | Nodes' processor time, s |
|---|---|---|---|---|---|
| Cold | 39.1 | 1.07 | 0.09 s | 4.6 | 232 |
| Warm | 33.8 | 0.92 | 0.15 s | 3.8 | 210 |
| `--tasks 100000` | 72.1 | 0.96 | 0.40 s | 19.4 | 848 |
| `--background-per-s 2000` | 41.8 | **1.14** | **1.01 s** | 6.6 | 501 |

The last run's traces were not read, so its miss has no measured cause.

### With the promise checkers

One run at f2e12eb, whose shards had three replicas. Six replays ran in turn beside the checkers' load.

    kiln-faults load --cluster PLAN --out RECORD --duration 245s --seed 7
    kiln-faults check RECORD --traces TRACES --timeline TIMELINE --skew 50ms

Every machine sent every other a datagram four times a second, and the timeline is from those. Each cut began and ended
within half a second of its schedule, and no other link was silent for 1.5 s. The two mass cancels were added to the record,
so that the checker judged them too.

| Replay | Fault | Result |
|---|---|---|
| `hot`, cold, seed 25 | | 35.8 s, 1.75x |
| `release`, warm, seed 23 | | 42.3 s; everyday p99 1.0 s |
| `cancel` | | acknowledged in 173 ms; last start -47 ms, last stop -13 ms |
| `cancel` | three machines cut off 3 s before, for 15 s | 141 ms; in reach -107 and -31 ms; on those three, -3.1 and 5.5 s |
| `release`, warm | a plain machine cut off 7 s in, for 30 s | 41.7 s; 1.2 s |
| `release`, warm | the same for shard 0's leader's machine | 39.9 s; 2.9 s |

**Every promise held**, over 2,071 jobs that succeeded, 16,057 accepted attempts, 39,113 reads, 474 cancels by clients,
1,246 by guests, and 43 zombie attempts. Shard 0 had a new leader 2.7 s after its cut.

The cuts added less than runs differ by. That flatters them: the build's root and its shard's leader were elsewhere, and
the slow spawns left the other tasks some slack.

## The farm, a third time

The same shape on another 100 machines, with `--disk 2GB` and traces on, at 4acfe87 with the change that became 10017a9.
Their links and hashing were not timed, so only plain ratios are given. `check.py` found every answer right.

Each of three fresh clusters ran a cold `release`, a warm one and a `hot`. Those were joined into one workload, each starting
some seconds after the last had ended, so that the client hashed the data once. The report was split again for `check.py`.
*Moved* is from `kiln metrics`. *Network* is all that the machines' interfaces received.

| Run | Seed | Time, s | Ratio | Everyday p99 over bound, s | Moved, GB | Network, GB | Busiest machine's cores, and the median's |
|---|---|---|---|---|---|---|---|
| `release`, cold | 41 | 40.4 | 1.05 | 0.82 | 82 | 73 | 41%, 15% |
| | 43 | 36.4 | 0.99 | **1.52** | 78 | 70 | 36%, 15% |
| | 47 | 37.8 | 1.03 | **1.74** | 81 | 74 | 39%, 14% |
| `release`, warm | 41 | 35.5 | 0.92 | 0.57 | 64 | 59 | 30%, 14% |
| | 43 | 33.9 | 0.92 | 0.78 | 61 | 57 | 37%, 13% |
| | 47 | 35.9 | 0.98 | 0.74 | 64 | 60 | 40%, 12% |
| `hot`, cold | 42 | 26.7 | **1.31** | | 108 | 37 | 46%, 20% |
| | 44 | 27.0 | **1.32** | | 115 | 40 | 36%, 20% |
| | 48 | 25.7 | **1.26** | | 109 | 39 | 35%, 20% |
| `thousand`, `--tasks 100000`, cold | 31 | 75.0 | 1.00 | 0.27 | 21 | 22 | 39%, 8% |
| `thousand`, `--background-per-s 2000`, cold | 32 | 45.0 | 1.23 | **1.19** | 8.6 | 9.6 | 42%, 9% |
| The same, warm | 32 | 39.8 | 1.09 | **1.11** | 6.5 | | |

- **`hot` is still short of processors.** Its root now spawns all 5,000 in 2.8 to 4.6 s. The median machine is 84% to 95% busy
  for four or five seconds, and the last tasks start after 7 s. Some tasks sleep for 20.4 s, so the run ends that long after the
  last of those has read its bytes. [Spreading](spreading.md#once-for-each-machine) has what was changed, and a profile.
- **The busy farm's p99 misses, though the median machine was only 9% busy.** Its cause was not traced. In the cold run, 5,885
  of the build's tasks first started on a second or later attempt, one on its 23rd. No task started twice.

### Cutting off the root, and the leader

The first cluster went on to these, beside `kiln-faults load --duration 150s --seed 7`. The timeline is from datagrams between
all machines, as before. No link was silent but those that were cut. Both mass cancels were added to the record.

| Replay | Fault | Result |
|---|---|---|
| `release`, warm | its root's machine cut off 8.9 s in, for 30 s | 35.5 s; everyday p99 0.96 s. The root started again 3.1 s after the cut, and its zombie stopped after 8.0 s. |
| `release`, warm | the same for its shard's leader's machine, 13.3 s in | 39.7 s; 3.2 s. A new leader was seen 4.1 s after the cut. |
| `cancel` | three machines cut off 2.6 s before, for 15 s | acknowledged in 179 ms; in reach, last start -160 ms and last stop -3 ms; on those three, -2.6 and 5.8 s |
| `cancel` | | 80 ms; -56 and 1 ms |

The same build took 35.5 s with no cut and no other load. So the root's cut added nothing. The leader's added 4.3 s, which is
within the limit and misses the aim of 3 s. Cutting off the root may be flattered: it had spawned all its children, and was only waiting.

**Every promise held**, over 1,701 jobs that succeeded, 12,094 accepted attempts, 30,273 reads, 298 cancels by clients,
782 by guests, and 23 zombie attempts.

### Locality with many blobs

Eight four-core machines had ten nodes each. One parent spawned 40 children, each of which read a 64 MB blob of its own.
It was a fresh cluster's first job, run once with each build.

| | Moved, of 2.56 GB | Local, at least (90%) | Time, s |
|---|---|---|---|
| 640d299: a parent waits 250 ms in all for locations | 1.60 GB | **37%** | 4.2 |
| With fc982d9: its children are located together, while it goes on | 0.00 GB | 100% | 2.9 |

So the cap had broken locality on a real network, which no run on one machine had shown.

## 800 machines

`release` and `cancel` were never run on 800 or more machines. The first request, for 813, was refused. For the second, a cluster
of 13 was rehearsed and 800 one-core machines were to be added to it. After 28 minutes none could be used, and the whole cluster was
closed. Kiln never ran on them, so this says nothing about it.

That cost 449 core-hours, which left enough for one more run on 100 machines and for nothing larger. The mistake was to ask for all 800 in
one step, counting only on the price of a quick refusal. Adding 100 at a time might have lost less, and found the largest size on offer.

## Not run

On the 100 machines: the change of TLS library and of threads' scheduling, which came after these runs; killing a node, or cutting off a
chosen data holder; a warm `hot`, or one with the checkers since f2e12eb; a warm `--tasks 100000` since then; and three runs of
the `thousand` rows, the cuts and the cancels. `data.py file`.
