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
