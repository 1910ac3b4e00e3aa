# Relays

**Problem.** Every node had two connections to every leader, and more for its calls. On 6,000 nodes an idle leader held 13,500 descriptors, and its successor had to shake hands with the whole farm.
[The mitigations](collapse.md) stopped failed jobs at 1,000 nodes, but a failover was no faster, and healthy nodes were still lost.

## Where to put them

| Option | Verdict |
|---|---|
| A relay understands sessions: it merges renewals, and fans out grants and bids | Least work for a leader. But leases, permits and fences would have a third party, and calls would need a second mechanism. |
| Tunnels, as [for cut links](tunnels.md), sharing one connection | It saves descriptors, but each circuit still has a TLS handshake, which is the cost of a failover. |
| Those tunnels, opened beforehand to every replica | Each replica would hold 20,000 idle TLS sessions, about 200 MB by estimate, and a build's first calls would still shake hands. |
| **Byte pipes that share connections, beneath calls and streams** | Chosen. Sessions and calls run unchanged, and do not know. |

A library for the sharing (yamux, HTTP/2) would end each pipe at the relay, with a task and two buffers for each, and reads the real clock, which the simulation cannot replay. Switching Kiln's own frames by their ids took 300 lines.

## How a replica knows the node

| Option | Verdict |
|---|---|
| The relay vouches for it | Any node could use any other's name, which `docs/security.md` rules out. |
| The node signs a power of attorney for its two relays | Those two could still use its name, and each replica verifies a signature for each node. |
| **One handshake with each replica beforehand, which leaves a shared secret** | Chosen. The secret is a keyed hash of the node's identity, so a replica stores nothing, and a restart voids nothing. |

Frames are authenticated with keyed BLAKE3, and not encrypted again. Both hops are TLS, and a relay is a node, which may read any object anyway.

## When a node leaves its relay

| Option | Verdict |
|---|---|
| Heartbeats with the relay | They cost an idle farm four messages a second for each node, and miss a relay that is cut only from the leader. |
| The relay breaks its circuits to a replica that is silent | An overloaded leader is silent too, and would be sent 10,000 new sessions. |
| **A race: when a grant is 0.4 s late, probe the leader through the relay and then through the standby** | Chosen. It covers every fault on either hop, and if the leader is at fault nobody wins. |

A leader also calls a silent node itself before it gives up on it, so no timing of a relay's can make its nodes look dead.

## Who is a relay

Shard 0's leader picks one for each 128 nodes, and keeps them while they are fit. Each node ranks them by rendezvous hashing, so nobody assigns nodes, and a node needs no leader to move on to the next.
The news of a new leader travels on the same connections: from its process to each relay, and from there to the nodes.

## The first version could not start a farm

It passed the simulation at once: 360 seeds of aimed faults and 200 of random ones. But with stand-ins, a new farm of 600 was not ready in 45 s on a busy machine, against 9.8 s without relays. On a quiet one, 6,000 were not ready in 90 s, against 18 s.
The simulation has no cost for a handshake, so it cannot show this.

| Cause | Fix |
|---|---|
| The first list has three relays, since it counts only the nodes that have joined. The rest fetched it from a contact, piled onto those three, and so could not join. | Nodes get the list only in a session. They join directly, and move once the list is still and their relay is prompt. The call that fetched it is gone. |
| Where everybody is slow, every relay seems dead. Nodes went down the whole list and then to the replicas, with handshakes at each step. | Patience doubles with each two silent relays. Having shunned them all is no longer a reason to dial a replica. |
| A node that had reached a replica directly moved back to any relay that answered within 5 s, and stalled again. | It moves only for an answer within 0.4 s. |
| A trunk that was still being dialled counted as silent, and was dialled a second time. | Only an open trunk is watched. |
| A session that moves hangs up, and a leader probed each node that hung up, with a handshake. | It waits 0.4 s for the node to be back. A killed node is found that much later in a large farm. |

The middle three alone brought the 600 to ready in 2.5 s (one run, on the busy machine).

**The wrong guess** was that relays should carry a farm's start too. A start is where they are weakest, since the list lags behind the farm and every pass is still to be made.

## Tested independently

On 14 to 16 real nodes, killing, pausing, cutting off, starving, draining or revoking one relay or all three lost no healthy node, also with a leader killed. That was before nodes joined directly. Two things were slow.

| Finding | Cause | Now |
|---|---|---|
| A relay that lost large packets stalled its nodes' jobs for 9 s. | Only a late grant started a race, and grants are small and have their own trunk. The simulation had this fault, but checked only that no node was blamed. | A leader that sees no progress on a session's data between two renewals has the node check its way. The worst job took 2.0 s (one run). |
| A node that was killed while its relay was paused was given up after 3 s, and not 2. | Its session still seemed open, so its refusal of the leader's call was ignored. | A refusal counts if the node was called for its silence. |

**Still open.** A node that is cut off from the replicas now keeps its sessions, through a relay, and is not quarantined as one with a tunnel is. In a farm of nine, one of its tasks waited a minute for a pack that only those nodes held.

## At 6,000 stand-ins, a failover is slower than without relays

These are single runs on one 32-core machine, with four shards. [The stand-ins' journal](stand-in-nodes.md) has the method.

| | With relays | Without |
|---|---|---|
| An idle leader: cores; MB; descriptors | 0.52; 345; 780 | 0.62; 650; 14,300 |
| A killed relay adds to a release | 0.1 s, and no node is lost | |
| A killed leader adds | **15.3 s, and thousands of healthy nodes are lost** | 4.9 s, and none |

The stand-ins' cores were saturated, and a relay there has a tenth of a thread, where a real one has a machine. But other shards lost nodes too, so relays that are all slow at once do make their nodes look dead.
A relay's backlog is not counted in the leader's lag, and the leader calls only 256 silent nodes in 2 s. The next step is for each relay to say up to when it has read, as [the advice](collapse.md#advice-for-relays) was. Relays do not batch renewals either, which is the likely reason why an idle leader gains so little.
Both were later solved in other ways: see [silence](silence.md) and [resting sessions](resting-sessions.md).

## What was deleted, and what was not

Relays replaced the probes through peers, the announcements that nodes passed on, and the relaying of catalog calls and of lists of replicas.
One case is slower for it. In a large farm that does not use its relays yet, a node that was paused during a failover is given up only once most others have returned, and not within 3 s.
Farms of 129 to 250 nodes, which never have relays, had that fault too, until an independent review found it. There a new leader now calls every node at once, and gives more time to those that answer.

| Kept | Why |
|---|---|
| Detours and tunnels (`protocol/detour.rs`, `net/tunnel.rs`, `net/forward.rs`) | They serve small clusters, which have no relays. A node that uses relays never takes one. Circuits could carry them too, which would remove the list of calls that may be forwarded. |
| Lines, notices, the reserve of descriptors, and slack | A farm still starts with direct connections, and a relay is flooded when its neighbour dies. |
| The reuse store's batching of writes (`kv/host/relay.rs`) | It merges many nodes' writes, which a circuit does not. |
