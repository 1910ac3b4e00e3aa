# What a task costs on a busy farm, and what was removed

**Problem.** On 1,000 nodes of one machine a busy farm's times follow the cost of a task. That was 21 ms when quiet, against a floor of about 5 and a target of 12.
[The last pass](messages.md) counted a release's messages. On a busy farm two tasks in three belong to everyday jobs, so this one counted those too.

All runs had eight processors of a machine whose other 24 were full of compilers. That makes every instruction slower, so trust the counts. Every answer was right.

## Where it went

    KILN_LOG=warn,kiln_net=trace bench/run.py release --profile thousand --nodes 132 --slots 6 --shards 8 --tasks 1500 \
      --background-per-s 240 --seed 95001 --set relay_above_nodes=100 --set log.max_bytes=100000000 --threads

At 175b2d96 a task took 31 ms, and its threads had 230 turns on a processor.

| Threads | Share | For each task |
|---|---|---|
| Bulk, express and the reuse store's | 37% | 12 calls for reuse, 4 fetches, 1.7 writes to the catalog, a copy and 0.8 handshakes |
| Control, and its overflow | 23% | Leaders, followers' ledgers and relays |
| Raft and its log | 16% | 2 commits, and 1.8 rounds of heartbeats |
| Sessions | 13% | 16 frames of renewals and grants, and 9 of events and orders |
| Guests | 7% | |

The profile is flat. The kernel has a third of it, and its two largest entries are switching and waking threads, at 6% each. The allocator has 7%, and no function of Kiln's has 0.3%.

## What was changed

Each figure is one run of the command above.

| Change | Before | After |
|---|---|---|
| **A miss asks all of a key's hosts but one,** which proves as much as asking all. A busy leader's small lookups, and a cold build's parents', share the relay's batches (f75c2c38). | 6.0 reads of hosts a task, and 0.5 of the relay | 4.1 and 0.6 |
| **Jobs' histories are written through the relay** (f75c2c38). | 4.2 writes to hosts, and 1.0 to the relay | 3.4 and 1.15 |
| Those two together: all calls to the reuse store; processor time | 11.7; 31.1 ms | 9.2; **31.9 ms** |
| **One express thread on a node of up to eight slots** (c7b186c5). The trial had one bulk thread too. | 26.6 s and 215,000 turns on express threads | 23.6 s and 143,000, which is 1.5% of the run's time |
| **A reader keeps a proxy that shows signs of life for three timeouts** (220aa438). Both had the same timeout, so one slow holder made the proxy's whole group dial holders for ten seconds. | 0.78 new connections a task | 0.73, with the first two rows, which is within the noise |
| **Records are acknowledged at once only to a task that may be parked.** See the next section. | 0.75 orders a task more than f5ca8c1d | **Not measured** |
| **[A gap between commits](commit-gap.md)** while a shard's tasks are long | 2 commits a task | At most 100 small commits a second for each shard. **Not measured** |

**So a fifth of the calls for reuse went, and no gain in processor time is shown for that.** The everyday p99 was 2.1 s before and 1.1 to 1.2 s in three runs after, but one run before proves little.
This load is an eighth of the busy farm's, and the relay's batches merge more as the rate grows.

**What it costs.** A paused host now delays a node's first miss in each of its shards by 250 ms, where the others used to answer at once. A proxy that answers pings and is stuck holds a read up for 3 s, and not 1.
A batched lookup waits up to a millisecond for each shard, and 10 ms at most, where it waited 4.

## What the last round of fixes added

This is f5ca8c1d beside 175b2d96, at the same time, on 16 nodes and two shards with 25 everyday tasks a second.

| For each task | f5ca8c1d | 175b2d96 |
|---|---|---|
| Frames from nodes to leaders | 3.0 | **3.6** |
| Frames of orders | 2.6 | **3.4** |
| Appends to followers | 4.7 | 5.0 |
| Calls to the store and the catalog | 7.6 | 7.6 |
| All messages and calls | 47.4 | 47.9 |
| The same, for a step of `chain` | 24.8 | 24.7 |

So the rack rule, reserved children and private results add no message. The orders came with timers: a leader acknowledged every `Action::Record` at once, so that a parent could be parked.
A task that may spawn also sends one when it sleeps or reads a clock. The frames from nodes were not traced. On 132 nodes, one run each, processor time was 40 ms before and 36 after, which is noise.

## Designs that were not built, and wrong guesses

- **Looking up only the tasks that are about to be placed.** A leader's 20,000 lookups go in batches of 1,000, and so take a few hundred calls. The parents look up three keys for each child,
  and each of their 300 or more lookups called every shard's hosts by itself, all from one relay. Those now share their calls. A window would also turn the leader's few large batches into many small ones.
  This is reasoned from the code. One trial on `box` was spoilt by other load, so what the leader's lookups cost small jobs is still not measured.
- **Asking one host for a miss.** That host would have to know that it lacks no write. Each way to tell it (hints from writers, or copies of the others' filters) adds work after exactly the faults and overloads that cause the gap.
- **Keeping each key on two hosts.** With three hosts it saves no read beyond asking all but one, and it loses a copy.
- **Sending results through the relay.** A job's join waits for that write, so its batches cannot be long enough to pay.
- **One bulk thread too.** With it, the bulk threads took 33.7 s against 37.8, in one run each. But a node that moves gigabytes needs its second, and [an earlier trial](messages.md#wrong-guesses-and-designs-that-were-not-built) slowed the release.
- **Fetching results through their holders' proxies** would leave 6,000 of a release's 18,000 handshakes, and add a hop to each result. That is about 1% on paper.
- **That followers answer each append twice.** A local cluster shortens its logs, so the leaders' earliest lines were gone. Set `log.max_bytes` before counting.
- **That a folder in memory is neutral.** tmpfs refuses `RWF_NOWAIT`, so each read of the store takes a turn of another thread there. The table above was made on tmpfs.

## What stands in the way

- **12 ms.** A turn on a processor costs about 130 µs here, nearly whatever it does, and 12 ms allows about 90 of them. No one kind of message has a sixth of the 230.
  The largest are renewals and their grants, which each pass a relay and follow the number of shards that a node works for. One renewal for all of a node's shards would be the next step.
- **An idle node** wakes five times a second to check its folder (`node/process/data_dir.rs`), which is 0.3 ms a second, and makes about four health calls every 4 s. Both guard promises, and were left.
- **A cold fetch at full size.** A compile reads nine ranges from nine random places of a 40 GB snapshot, and a node runs about twenty tasks. No layout puts those on two holders. A proxy could, but would move each byte twice,
  and at full size the bytes cost about as much as the handshakes (reasoned). So 1.12x cold was not attempted.
- **Everyday jobs beside a first wave** were not measured apart. Only the proxy's patience and the parents' batches bear on them.
