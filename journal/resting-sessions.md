# Sessions that rest

**Problem.** With [relays](relays.md), an idle leader still paid 90 µs a second for each node: 0.95 cores at 10,000 stand-ins, against a target of 0.2. On 6,000 real nodes each idle leader took 0.57 to 0.80 cores,
and hardly more under load, so real work queued behind renewals.

**Where it went.** An idle leader of 1,500 stand-ins spent 58% on the threads that read connections, 24% on its own and 16% on Raft's. The kernel had 27%, and no function of Kiln's had 2%.
Each renewal wakes a task for its circuit twice, with cold caches. So there was nothing to tune, and the renewals had to go.

| Option | Verdict |
|---|---|
| The relay holds renewals back, and sends them together | It saves only the kernel's part. Each still wakes its task, since only its two ends may read a circuit. |
| The relay renews leases for its nodes | Permits, leases and fences would have a third party, which can lie. |
| A node renews with one shard each second, in turn | It needs no new message, but gains nothing with few shards, and finds a silent node late. |
| No session until a shard has work for the node | A new leader could place nothing until it had found nodes, and revocations travel in sessions. |
| **An idle session renews every 6 s, and the relay vouches for the node in between** | Chosen. The relay's word only puts off the suspicion of a node that has no task, so it needs no trust. |

- **Six seconds** keeps the lease of 8 s, which a node needs in order to serve users. The shards take turns, so the newest lease is usually a second or two old.
- **The permit lapses.** The leader sends `Wake` when it decides on an assignment, so the renewal overlaps the commit. A grant could instead travel with the start, from an estimate of the node's clock.
  That saves two frames, but widens the reading of the shard's clock that timers rely on, and was not built.
- **The relay lists the nodes that it has heard,** and not those that it has missed. Then a relay that is paused or cut off vouches for nobody, and the leader keeps no table of who is behind whom.
- **A node rests before it has a relay, too,** so that those which have joined a starting farm leave the leaders time for the rest. An idle node that falls silent is then found in 9 s, or 3 s after a task is placed on it.

**A bug on the way.** A relay's first list went out before the frame that attaches its connection, which ended its session. Its nodes then cost more than before.

## The roster

Every shard's repair fetched shard 0's whole roster every 3 s, the callbacks every 2 s, and so did each upload.

| Option | Verdict |
|---|---|
| One digest, or a version | Any change sends it all, and a third of a farm comes and goes. |
| A log of changes | The leader must keep one, and its successor has none. |
| **256 pages by the nodes' ids, each with a digest** | Chosen. The leader scans its roster and keeps nothing. One change costs 40 entries at 10,000 nodes. |

A process's first call still gets it all. `Shards::generation` also still fetches a whole roster, once in each period of the collector.

## What is left

- **An idle leader of 6,000 nodes takes 0.21 to 0.29 cores with stand-ins, and 0.19 to 0.33 with real nodes.** That is half or less of what it took, but the target is 0.2 at 10,000. What remains was not profiled.
- **It has 265 to 304 MB with stand-ins,** against 250 at 10,000. With 900, a leader that had seen the farm start had 70 MB, and a successor 33. So half seems to be left over from the direct connections. Having mimalloc purge at once changed nothing.
- **A busy session costs what it did.** During a release its leader still pays 90 µs a second for each node, though the other leaders do not. Renewing less often would leave less of the lease for a failover.
  The next step would be to decode renewals in the trunk's own task.
- **A new leader still takes a hello from every node.** That cost it 0.35 ms and 36 KB for each of 900 idle stand-ins, at 46999156. At a release's peak every node has its attempts, so putting idle ones off would gain nothing when it matters.
  A hello now takes four round trips and not five, and a circuit's task is smaller. Neither was measured by itself.
- **A real idle node takes 1.2 ms a second,** against a target of 0.5. This is the median of 60 nodes with four shards and relays, at 46999156, on a busy machine. The cost is in waking, 25 times a second:

| Thread | Wakes a second | µs a second | For |
|---|---|---|---|
| Sessions | 6.5 | 360 | Pulses, renewals, and the checks of peers and of descriptors |
| Control | 5.8 | 410 | Answering peers' checks, and timers |
| Bulk | 7.1 | 250 | Timers of the store, the reuse store and the ledger's room |
| Folder | 5.0 | 100 | Checking that its folder is still in place |

No one of those is half. They would have to share one timer, and the checks of peers would have to stop while a node is idle.
