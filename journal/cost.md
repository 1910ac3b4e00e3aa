# What a task and a gigabyte cost

**Problem.** The targets were 3 processor-seconds to move a gigabyte, 6 ms for a task of `thousand`, 1.30x for `short` and 1.15x for
`files`. Reuse by observation, quotas and WASI had been added to every task's path, and nobody had timed them. **None of the four is met.**
The final figures are in [performance](figures.md#kilns-own-processor-time).

No machine was steady: equal runs differed by a third. So where it matters, two variants ran at the same time on one machine, or in turn.
`KILN_LOG=kiln_net=trace` logs each call, message and dial, and counting those says more than a profile does.

## A task is its messages

One cold `release` on 1,000 nodes at `7fb9db6`, on a busy machine, took 17 to 18 ms a task. For each task there were:

| | Count | What became of it |
|---|---|---|
| Renewals of leases, each with its grant | 10 | The same. They follow the build's length and not its tasks. |
| Other frames from nodes to leaders | 8 | 3. A node's load now goes with its renewal, and not on the other connection. |
| Writes of its record to the reuse store's hosts | 6 | 1 to a relay, and about 0.6 from there |
| Fetches and excerpts | 7 | The same |
| New bulk connections | 4.5 | A node needs one for its records, and not up to 16. |
| Appends to Raft logs | 3 | The same |
| Other calls | 3 | The same |

Handshakes were a fifth of the profile, and the rest is flat. With a thousand processes, each wake-up finds the processor's caches cold.

**The regression was the records.** A task's four keys belong to a dozen hosts, and it called each. Side by side on 200 nodes, `d42fcdc`
took 10.4 ms a task and `7fb9db6` 14.1. Nodes now send small writes to one *relay*, which passes them on every 25 ms (`kv/host/relay.rs`).
If it fails or is full, they write to the hosts themselves. Two other designs were weighed and not built. A node ends too few tasks to make
batches of its own. And sending records with the report would put them on the leader's thread.

A connection's task also woke itself for each reply, which makes Tokio wake a second thread (`net/self_wakes.rs`). With the relay, that cut
the store's turns on a processor from 187,000 to 121,000 on 100 nodes.

| 250 nodes on eight cores, in turn, ms a task | Cold | Warm |
|---|---|---|
| `d42fcdc` | 16.8 | 14.5 |
| `7fb9db6` | 22.5 | 16.6 |
| With these changes | 16.7 | 15.9 |

**On 1,000 nodes that gain does not show.** With hints, read-ahead and the lasting cache added as well, a cold task took 16.5 and 16.6 ms, in turn
with 12.7 and 12.7 at `d42fcdc`. `7fb9db6` had taken 16.6 and 18.3 on that machine, in other runs. Of the 84 s more in the second pair, 40 were on the store's threads,
32 on those that keep sessions, and 8 on the guests'. Which of the additions cost that was not traced.

**A wrong guess** was that timeouts sent readers to holders that they had no connection to. Under 1% of choices had a suspect among
them. The cause is the disk: `kiln cluster up` divides half of the free space among its nodes, so each of 1,000 has some 20 to 40 MB. A stripe
of 128 MB does not fit, and its packs spill onto other nodes. Excerpts then went to 357 holders, where the layout means about 26. Shorter stripes would
need as many connections, on paper, so nothing was changed. A real node's disk is large enough.

| Also tried | Result | Kept |
|---|---|---|
| The program's code in huge pages | 3% less, in one pair of runs | No |
| One thread for the store | 4% less, and an everyday p99 of 570 ms against 400 | No |
| mimalloc never gives memory back | 5% less, in one pair | No, as [before](thousand.md#the-third-pass) |
| A node with a queue sends a frame only every 4 ms (`42f03a3`) | `short` took 3 to 10% less processor time in six pairs, but longer in four of them | No |

## The proxy and the relay both pay

The figures above are from before small reads went through a caching *proxy*, which a few dozen nodes share (`objects/cluster/proxy.rs`). A task reads
a little from each of many holders, and a handshake with one costs more than its reply. To judge the proxy and the relay, each was switched off in
an otherwise equal build. These are cold runs of `bench/run.py release --profile thousand --threads`, in turn on a 32-core virtual machine that ran
nothing else. Each row has its seeds in order. Every answer was right.

| 1,000 nodes | Seeds | A task, ms | The store's threads, s | Everyday p99, s | Against the free farm |
|---|---|---|---|---|---|
| `d42fcdc` | 1, 2, 3 | 20.8, 15.7, 17.5† | 267, 198, 217 | 2.9, 0.21, 2.2 | 1.18, 1.04, 1.17 |
| With both | 1, 3 | 16.0, 16.0 | 162, 164 | 0.25, 0.35 | 1.06, 1.02 |
| Without the proxy | 1, 2 | 19.2, 20.6† | 226, 246 | 0.37, 1.7 | 1.09, 1.14 |
| Without the relay | 2, 3 | 20.8†, 18.1 | 235, 200 | 4.1, 1.5 | 1.11, 1.05 |
| With both, and a throttle that waits four times as long | 1, 2 | 16.2, 16.5† | 169, 170 | 0.32, 0.31 | 1.05, 1.02 |

† The host kept the machine's processors waiting for over 100 s in all, during a group of runs that included this one.

Both stay. The proxy saves about 3 ms a task and the relay about 2, in the groups that the host did not disturb. **The throttle's limit on waiting was not changed**, since a
longer one gained nothing. The p99 passed a second only in runs whose tasks cost 17.5 ms or more. Whether the limit ran out in those was not traced.

**One later run was worse.** At `c8a082f`, on another such machine, seed 2 took 20.1 ms a task, with a p99 of 0.92 s and 1.09x the free farm. Its host was not
contended. It came straight after a benchmark that writes several gigabytes, no `d42fcdc` ran beside it, and the cause was not traced. So equal runs can differ
by as much as either saving. The proxy also won all four pairs below, while the relay's case rests on the two runs above.

A smaller cluster has fewer handshakes to save, and there a task still costs a sixth more than at `d42fcdc`. These are `--nodes 250 --tasks 5000`,
in turn on each of two eight-core virtual machines:

| 250 nodes | A task, ms | Everyday p99, s | Against the free farm |
|---|---|---|---|
| `d42fcdc` | 13.7, 14.6, 13.4, 15.4 | 0.25, 0.17, 0.10, 0.15 | 1.11, 1.21, 1.08, 1.12 |
| With both | 17.2, 16.1, 15.4, 17.7 | 0.42, 0.31, 0.21, 0.42 | 1.28, 1.16, 1.12, 1.15 |
| Without the proxy | 18.6, 18.7, 16.6, 19.7 | 0.84, 0.88, 0.32, 0.92 | 1.10, 1.19, 1.05, 1.16 |
| Without the relay | 18.3, 16.7, 16.7, 16.1 | 0.48, 0.27, 0.27, 0.17 | 1.31, 1.15, 1.13, 1.12 |
| With no records of observations at all | 16.3, 16.8, 16.4, 14.1 | 0.35, 0.50, 0.50, 0.17 | 1.20, 1.15, 1.16, 1.06 |

At that size the relay's gain is within the noise, and the proxy moves an eighth more bytes. Of the 15 processor-seconds that a build takes beyond `d42fcdc`'s 96,
7 are on the threads that keep sessions, leases and Raft, 3 on the guests', 2.5 in the reuse store's database and 2.5 on the store's.
On 1,000 nodes those first threads take 117 s against 87 to 96, which offsets much of the gain on the store's.

**A task is still its messages.** On 250 nodes each had 10 frames of renewals and grants, 9 of Raft, 6 on sessions, 15 calls and 1.5 new connections,
counting the cluster's start and the ingest. No function has a tenth of the profile. The largest is the kernel clearing new pages.

## `chain` and `tiny`

The reuse store was in the leader's memory, and is now on three or four other nodes. With `--no-cache`, a step of `chain` took 1.7 ms in place of 2.4, so the
lookup is the whole regression. A step waited for the lookup, and then for the commit of its spawn and assignment.

| Option | |
|---|---|
| Skip a lookup that a filter in the leader rules out | Not built. Any leader may write any key, and any one host may have missed a write. So no local filter is complete, and a stale one loses hits. |
| Start the task during the lookup, and stop it on a hit | Not built. Tasks would run that could have been reused. |
| **Commit the assignment during the lookup, and hold back the start** (`scheduler/early_assignment.rs`) | A wrong guess costs one attempt that is counted and never runs. |

It is done only for a job's one open leaf, once 32 of its tasks have ended and none was reused. If the leader is replaced in between, its successor does not
look the task up again, which is a miss. On the same 32-core machine, with `bench/run.py tiny warm chain warm` and seeds 1 to 3:

| | First job | Second job |
|---|---|---|
| `chain`, ms a step: `d42fcdc` | 2.30, 2.25, 2.72 | 2.45, 2.20, 2.91 |
| The lookup, and then the commit | 2.84, 2.91, 2.85 | 2.55, 2.48, 2.51 |
| Both at once | 2.62, 2.29, 2.45 | 2.26, 2.19, 2.36 |
| `tiny`, s: `d42fcdc` | 0.69, 0.70, 0.88 | 0.61, 0.51, 0.73 |
| Now | 0.98, 0.87, 0.90 | 1.10, 0.63, 0.64 |

The middle row's first job also compiled the module, which `tiny` had done for the others. So compare second jobs: the gain is 0.15 to 0.3 ms a step.
A step still takes about 0.6 ms more processor time than at `d42fcdc`.

The simulation's jobs are small, so it was also run with the conditions on the job taken out. All 3,200 seeds passed, with 225 early assignments, of which 128
were released. In none of them had the attempt been lost in between, so that path is only argued.

**`tiny` is still slower.** On eight cores its second job took 0.73 to 0.82 s against 0.61 to 0.66, and about 200 µs a task against 155. Of those 50 µs,
some 28 are the reuse store's calls and database, and 17 are on the guests' threads, where the profile is flat. In other runs, `--no-cache` took 0.72 and 0.76 s against 0.89 and 0.86.

## A small job's messages

A job of five empty tasks sent 22 frames from nodes to leaders, most of them only a load report, and made 34 calls for reuse. Two changes avoid some of those.

- A node reports a change of load at once only if half of its slots are taken, or its leader believes so or has a backlog (`worker/state/outbox.rs`).
- Small lookups, writes and claims that overlap share their calls (`net/batcher.rs`). Those that come one after another, as in `chain`, never wait.
  Under load a lookup waits up to 4 ms and a write up to 10. The relay now uses the same batcher.

| For each job, at 400 a second on 100 nodes and four shards | Frames to leaders | Writes to the reuse store | Lookups | Claims |
|---|---|---|---|---|
| `ad82dd6` | 22.5 | 15.9 | 14.2 | 3.8 |
| Now | 6.5 | 5.9 | 10.2 | 3.2 |

Side by side under overload, with the old limit on jobs in effect, the same number of jobs took 11% less processor time. **Elsewhere the gain is within the noise, and the regression remains.**
These ran in turn on eight processors, whose host was busy with other builds. Every answer was right.

| | `d42fcdc` | `ad82dd6` | Now |
|---|---|---|---|
| `tiny`, second job, µs a task (`bench/run.py tiny warm chain warm`, seeds 1 to 3) | 163, 145, 169 | 209, 202, 215 | 196, 196, 173 |
| `chain`, second job, ms of processor time a step | 4.3, 4.3, 4.4 | 5.7, 4.8, 5.2 | 5.1, 5.6, 5.1 |
| `short` with `--nodes 2 --slots 3`, against the free farm | | 1.47, 1.44, 1.48 | 1.44, 1.52, 1.43 |
| `release --profile thousand --nodes 250 --tasks 5000`, ms a task | | 16.4, 15.8, 18.7 | 14.8, 17.5, 16.3 |
| Its everyday p99, s | | 0.55, **3.0**, 0.57 | **6.9**, 0.34, 0.57 |

The 6.9 s was not traced. Two more runs of that seed gave 0.42 and 0.49 s.

Small jobs at a rate that all three sustain: `bench/soak.py --nodes 50 --slots 6 --shards 4 --tasks-per-s 1500 --seconds 12`, in turn.

| | `d42fcdc` | `ad82dd6` | Now |
|---|---|---|---|
| Median, ms | 12, 7, 8 | 20, 25, 41; 25, 18 | 30, 15, 96; 13, 17 |
| p99, ms | 73, 65, 22 | 78, 79, 124; 132, 146 | **149, 234, 273**; 75, 144 |
| Processor time for a task, ms | 2.1, 2.0, 2.2 | 3.1, 3.2, 3.7 | 3.2, 3.0, 3.4 |

The p99 was worse in the first three pairs, and not in the two that followed, so a regression is neither shown nor ruled out. In five earlier rounds, compilers shared these
processors. Medians were then 0.6 to 1.2 s at `ad82dd6`, 0.3 to 0.8 s now, and 0.02 to 0.23 s at `d42fcdc`. In one more, on 100 nodes, the p99s were 68, **215** and 37 ms.

- In a profile of `tiny`, about three fifths of the time beyond `d42fcdc`'s is on the store's threads and in the reuse store's database. No function has more than a twentieth of it.
- **`short` is not limited by its leader there.** Of 189 processor-seconds, the guests' threads took 140, the store's 21, and the control threads 12.
- Renewals were left alone. A permit lasts 1.5 s, and renewing less often would leave no room for one that is late.
- Not built: looking up a root's profile on its leader. Each root that spawns asks every host for it from its own node, which cannot be batched.

## `short`

One pair of runs on eight cores, with `--nodes 2 --slots 3`, gave 1.50x against 1.36x at `d42fcdc`, and 5.1 ms a task against 4.5, of which about 3 are its own computing.
Of the 22 processor-seconds more, 8 were the reuse store's database and 9.5 the store's threads, which also encode records and carry the reuse store's calls. So the
likely cost is that every task now leaves a record of what it observed. Nothing was changed: without records, a task that is given a whole tree cannot be reused.

On 32 cores the gap is small (see below). There the tasks cost 200 processor-seconds, 142 of them on the guests' threads, and on average about 24 processors are busy.

## The last figures, in turn with `d42fcdc`

Seeds 1 to 3 on a 32-core virtual machine that ran nothing else. Every answer was right.

| | `c8a082f` | `d42fcdc` | Command |
|---|---|---|---|
| `chain`, ms a step: first job | 2.33, 2.29, 2.54 | 2.16, 2.03, 2.35 | `bench/run.py tiny warm chain warm` |
| Second job | 2.14, 2.21, 2.27 | 2.13, 2.01, 2.62 | |
| `tiny`, s: first job | **0.89, 0.83, 0.89** | 0.66, 0.61, 0.63 | |
| Second job | **0.62, 0.65, 0.70** | 0.50, 0.51, 0.63 | |
| `short`, against a target of 1.30x | **1.69, 1.63, 1.75** | 1.66, 1.60, 1.70 | `bench/builds.py short --seed N`, then `bench/run.py` |
| A gigabyte, s, against a target of 3 | **5.6, 4.7, 5.1** | 8.1, 6.2, 6.6 | `bench/data.py cost --nodes 8 --scale 0.1` |

## `files`

Each object was an upload of its own, on any three nodes, so 125,000 of 138,000 fetches opened a connection. One client's small uploads now share
16 nodes, and move on to others after 512 MB, or sooner where disks are small (`objects/client/layout.rs`). Also, a holder gave directions only to packs
in its own pack's shard, so readers of a tree that was made of other objects asked the catalog 80,000 times. Together: from 1.48x to 1.18x, one run each.
Separate `kiln put` commands are separate clients, and gain nothing from the first change.

## A gigabyte

A chunk was hashed by its holder, by its reader, and again on its way out of the cache. It was copied into its frame and out of it, and read from
the disk into zeroed memory. rustls read its socket 4 KiB at a time.

- A holder no longer hashes chunks for a node, which does so itself. One that is sent false bytes asks again with `Fetch::verify`, so the holder
  still finds its damage and mends it. What a client is sent is verified first, since a bad disk could give another user's bytes.
- Large byte strings share memory with their frames (`net/shared_bytes.rs`). The encoding is the same.
- A socket that streams is read 64 KiB at a time (`net/tls/buffered.rs`): 8.0, 6.9 and 7.1 s against 7.3, 7.5 and 7.6, which is within the noise.

In turn on one machine, `7fb9db6` took 7.3 and 6.2 s a gigabyte, and the first two changes 5.1 and 5.2.

**What is left is mostly the kernel's.** 44% of the profile is the write to the cache's file, and nearly all of that is clearing new pages for the
page cache. These are virtual machines, and the likely cause is that the host has to fault each such page in. Sockets and TLS are 20%, and hashing 9%.

In turn on eight cores, `bench/data.py cost --nodes 8 --scale 0.1` later gave 5.3, 5.3 and 5.6 s against 7.4, 6.2 and 6.1 at `d42fcdc`. Over that whole
command, clearing new pages was 21% of the profile, copying 13%, hashing 13% and encryption 4%.

| Also tried | Result | Kept |
|---|---|---|
| Fetched chunks stay in memory until their first read (`b426d7e`) | 4.0, 7.2, 8.0, 6.9 and 7.1 s, against 5.6, 6.6, 6.9, 6.8 and 7.0 without. Its own memory has to be faulted in too. | No |
| `RWF_DONTCACHE` for the cache's writes | 5.7 and 6.2 s, against 4.0 and 7.2 | No |
| Writing the cache with `O_DIRECT` | Not built. Every later read would come from the disk, however much memory was free. | |

## Crowding

`node/attempt/throttle.rs` was to go unless it is a gain on separate machines. These are 100 nodes on ten four-core machines, with the farm's build from
`bench/locality.py workload release --nodes 100`. Each build ran once with it and once without, on two clusters that took turns.

| Seed and salt | 5, 0 | 5, 1 | 5, 2 | 6, 0 | 6, 1 | 6, 2 | 7, 0 | 8, 0 |
|---|---|---|---|---|---|---|---|---|
| Release, s: with | 34.0 | 36.0 | 31.9 | 28.2 | 28.5 | 24.1 | 38.3 | 32.3 |
| Without | 35.8 | 33.1 | 32.2 | 27.3 | 28.0 | 23.9 | 37.6 | 32.8 |
| Everyday p99, ms: with | 1,529 | 494 | 272 | 340 | 231 | 450 | 732 | 563 |
| Without | 972 | 802 | 502 | 526 | 326 | 271 | 1,151 | 841 |

It costs the release 1%, and everyday jobs did better in six pairs of eight. That is weak evidence. On one machine the gain is plain:
without it (`7b0aa95`), a cold `thousand` had an everyday p99 of 10.8 s, and the model on eight cores 4.0 s against 1.4 to 2.0.

So it stays, but **only where nodes share a machine** (`shares_machine`, which `kiln cluster plan` sets). A farm with one node a machine never holds a build back.
