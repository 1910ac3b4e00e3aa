# What a task of the release sends, and what was removed

**Problem.** A task of the release should cost 5 ms of processor time, and took 17 to 28. `tiny` should be 8 times as fast as Ray and `chain` twice.
**None of those is met.** [An earlier pass](cost.md) had found that the cost is messages and not bytes, so this one began by counting them.

`bench/cost.py` starts the nodes under `perf`, and counts only while the jobs run. All runs here shared a 32-core machine with compilers, at a load of 25 to 200.
Under such load fetches time out and fall back, so even counts vary. Only runs made at the same moment are compared, unless a row says otherwise. Every answer was right.

## Where it went

This is `bench/cost.py release --profile thousand --nodes 200 --shards 4 --tasks 4000 --background-per-s 17` at ab9847f9, at a load of 25. It has as many tasks for each node as the full build.

| For each task | `release` | A step of `chain` | `tiny` |
|---|---|---|---|
| Processor time, ms | 17.5 | 5.3 | 0.29 |
| System calls | 654 | 198 | 7.7 |
| Socket writes | 76 | 25 | 0.4 |
| Fsyncs | 8.4 | 7.2 | 0.05 |
| New connections | 1.5 | 0 | 0 |
| Context switches | 218 | 75 | 0.8 |

The event history for parents adds no commit: a step of `chain` still has two, on four replicas. Checking it takes a leader 0.6 µs of the 41 that it spends on a task of `tiny`.

| Threads | ms a task | Socket writes | Mostly |
|---|---|---|---|
| Data | 7.2 | 33 | 1.3 handshakes, 5 fetches, 4 or more calls for reuse, a copy and 0.7 reports |
| Control, and its overflow | 2.6 | 21 | Renewals, pings and the ledger |
| Guests | 1.8 | | The guest's own code takes 0.5 |
| Raft and its log | 1.8 | 10 | Commits and heartbeats |
| Sessions | 1.4 | 10 | Renewals |
| All others | 1.8 | | Writing packs, accepting, the reuse store's database |

No function has a thirtieth of it. About 27 of the 76 writes follow the build's length and not its tasks: see [relays](relays.md).

## What was changed

| Change | Gain |
|---|---|
| **A node that hosts no keys looks them up through the reuse store's relay** (381b26a8). Each node that ran a parent had called, and so connected to, four hosts for each shard. | One connection in place of 16, or of 32 with eight shards. See the table below. |
| **Writes to the reuse store gather for 25 ms for each further shard,** up to 150 (381b26a8, dd3ce10d). A batch calls every shard's hosts. | By construction, at most 213 calls a second from the relay with eight shards, where it was 1,280. |
| **Routine reports of packs pass a gate every 100 ms** (bc6780ef). Both holders report each result, to any shard. | A shard commits for them at most ten times a second, where it did for nearly each. |
| **A commit is not announced to followers by itself** (9fe06617). The notice followed after 10 ms, and heartbeats carry it anyway. | Up to half of the messages of a shard that commits 7 to 100 times a second. Not measured alone. |
| **A dialler's last handshake message, hello and first request leave as one packet** (df96e88f), and the listener skips a hop between threads. | Two packets and three wake-ups for each connection. Counted from the code. |
| **Idle connections for calls are probed every 200 s,** and not 30 (460df5b7). | A node keeps about 28 for five minutes after a build. That was 1,900 probes a second on 1,000 nodes, by arithmetic. |
| **Proposals are forwarded by a task of their own** (d46ec539). Each had polled some twenty other futures. | Within the noise on `chain`. |
| **A job's table of tasks tries its last two positions first** (f854e64b). | Searching it was 5.6 of a leader's 41 µs for a task of `tiny`. All control threads took 1.1 s against 1.2. |
| **Nodes with room are indexed by labels and memory** (f65ad483). | Placing a task that 60 of 6,000 nodes suit looks at 9 nodes, and not at 5,941. |

The first three rows and the table of tasks were built together, and ran beside ab9847f9. Their build was an incremental one, whose code is up to a quarter slower, so its times are not comparable.

| Before; after, for each task | Socket writes | System calls | New connections | Fsyncs | ms |
|---|---|---|---|---|---|
| `release`, 100 nodes and four shards | 81; 78 | 702; 683 | 1.65; 1.64 | 4.9; 4.3 | 16.2; 16.5 |
| `release`, 120 nodes and eight shards | 118; 108 | 951; 896 | 2.26; 1.99 | 6.3; 6.3 | 20.7; 20.2 |
| Everyday jobs alone, 80 nodes and four shards | 159; 146 | 1,138; 1,060 | 1.84; 1.36 | 12.6; 11.5 | 28.1; 27.2 |

**So the gain at this size is 4 to 8% of the messages, and none in time is shown.** The gate and the gaps are caps, and these runs of 65 tasks a second hardly reach them.
On 200 nodes fsyncs were 8.4 before and 5.0 to 6.2 after, but an overloaded run of the old code also gave 5.4. A later build with the followers' notice removed as well gave 5.6 and 5.8 with eight shards.

On 30 nodes, of which at least 14 look keys up through the relay, a rebuild ran the same 58 tasks of 4,001 before and after.

## Wrong guesses, and designs that were not built

- **A lookup passed over a relay after 250 ms, as it does a host.** On an overloaded machine most did, and then dialled every host as well: 2.4 connections a task.
  It now waits a second, and hosts that shard 0 has declared lost go last (8c0be68e). So a paused relay costs each node's first lookup a second.
- **One thread for data on a machine of many nodes** (e8d8e845). Tokio wakes a second whenever the first finds work, and two earlier trials had gained 4% and 10%.
  Side by side on 120 nodes, those threads took a quarter fewer turns and the same 19.6 s. The release took 41.3 s against 38.9, and the everyday p99 was 5.3 s against 2.9. It was removed.
- **That reuse was most of the avoidable messages.** For the release it was about a sixth of the writes.
- **Letting a task's end wait a few milliseconds for another commit.** That trades 0.4% of a slot's time for 0.03% of a core's. A leader that is short of time batches by itself.
- **Fewer partitions for the reuse store.** It would divide the store's capacity by four, and lose every entry at the upgrade.
- **Keeping a node's second data thread asleep until the first is busy.** Tokio cannot be told to. A task that blocks that thread also holds up whatever had yielded there.
- **Starting a child before its assignment has committed** would take one of the two commits out of a step of `chain`. But a new leader could then give the same attempt number to another node.

## What stands in the way

- **5 ms.** On eight nodes, which need no handshakes and hardly idle, a task of `release` takes 5.2 ms with `--compute sleep`. The rest comes from spreading 20 tasks over each node for 33 s.
  A parent reads each child's result from another node, so a cold farm opens about 0.9 connections a task however it is routed. Each costs about 1.2 ms, of which 0.5 is signatures and keys.
- **An everyday job makes 87 calls for reuse,** at 12 jobs a second on four shards: 49 writes and 38 lookups. Each key goes to four hosts, and at that rate few calls can be shared.
- **Overload adds messages.** While the first wave saturated the machine, a task opened 2.4 to 3.2 connections and asked for up to 4.5 range proofs, against 1.5 and 1.9. Readers probably give their proxy up after a second, and dial the holders.
- **`tiny`** is bound by its leader's one thread. Of 41 µs a task, the scheduler takes 14, the ledger 8, encoding and decoding 7, and TLS 3. Eight times Ray allows 19.
  Moving busy sessions to other threads might save 5, but would add two hops to each step of `chain`.
- **`chain`** has two commits in a row, and twenty wake-ups of a thread on its critical path. Twice Ray's speed allows 1.15 ms for them.
- **`release` on `box`.** A guest's thread spends 1.4 ms beyond a task's 32 of compute, and a third of that is the guest's own hashing. So 1.045x is the least, before any slot idles.
- **A profile-guided build** was not made. It gained 12% in an earlier trial, which suits so flat a profile, but takes two optimised builds.
