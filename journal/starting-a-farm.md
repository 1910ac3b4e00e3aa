# Starting a large farm

**Problem.** [10,000 nodes that started at once never became ready](where-the-time-goes.md#on-10000-nodes). Leaders ran out of descriptors, followers held 10,000 each, and the first contacts' machine was flooded with new connections.

Reading found four things that brought every node to the replicas' ports.

| Cause | Cost |
|---|---|
| A node joined directly, and moved to relays later. | Two connections to each leader, and a third handshake for its pass |
| It asked the contacts in turn who leads, and who is revoked, and kept each connection for five minutes. | One connection to every contact from every node. That would explain the followers' 10,000. |
| A leader with no relays yet calls its whole roster, and each node that it calls dials back. | The same as the first, after a restart |
| A node whose peers were slow asked shard 0's leader about each of them. | A flood on that leader, and quarantines |

## Options

| Option | Verdict |
|---|---|
| A backoff that grows with the farm, and moving shard by shard | Not built. Every node would still be direct for a while, and a node that has just started does not know the farm's size. |
| Relays that the plan names | Not built. Pools and invited nodes are in no plan. |
| Contacts make some newcomers temporary relays for the others. | Not built. Every node would move once more, and nothing would check those relays' health. |
| Nodes fetch the list of relays from a contact | [This failed before](relays.md#the-first-version-could-not-start-a-farm): the list was sized for those that had joined, and all piled onto three. |
| **That, with a line. Contacts let in only as many as the relays can take, and tell shard 0 how many wait.** | Chosen (`protocol/arrival.rs`) |

- **Contacts share nothing.** Each sees a random sample of the newcomers, and multiplies by the number of contacts. It keeps two numbers, and hangs up on those that wait.
- **About 500 join directly,** which is twice the size at which relays are chosen. So a farm that will never have relays never waits, and its first search costs the same one round trip.
- **Relays are chosen ahead of the line,** but at most one in 16 of the nodes that have come. Otherwise all would be on the machines that started first.
- **Room returns by itself,** at 25 nodes a second without relays. So the other shards still get their nodes while shard 0 is down. The bound on direct connections therefore holds only while shard 0 works.

## Counts

These are real workers on a paused clock (`crates/shard/tests/shard/starting.rs`), with one shard and 16 contacts. A handshake costs a replica 1 ms. "Before" is the same build with newcomers' calls switched off.

| Nodes | The leader: most connections at once; all that it accepted | A follower: most at once | All have sessions, s |
|---|---|---|---|
| 2,000, before | 4,456; 5,812 | 429 | |
| 2,000 | 1,243; 1,418 | 129 | 3.5 |
| 5,000, before | 11,000; 40,547 | 1,320 | 29.5 |
| 5,000 | 1,326; 1,873 | 316 | 8.5 |

When the leader died with 1,000 of 1,500 joined, all had sessions with its successor 4.4 s later. Before, 59 were still missing after a minute.

## Newcomers must not leave a slow relay

**The first version (da67f3a0) could start more slowly than the old design.** On a machine with a load average of over 250, 2,000 stand-ins took 87.5 s against 9.0 s, and a second try had 1,308 after 44 s. A stand-in that is a relay has a tenth of one starved thread.
Newcomers shunned each relay that took half a second, and dialled the next: about seven connections for each node. **The wrong guess** was that pacing alone would keep relays prompt.

Now a node that is let in with a crowd has the greatest patience until the crowd has passed. It opens no second connection to compare with a silent one, and gets no passes for followers meanwhile.

| 1,000 workers; what a handshake and a packet cost each, ms | Impatient: all have sessions, s; the busiest relay's handshakes | Patient |
|---|---|---|
| 8; 0.1 | 16.5; 1,114 | 8; 443 |
| 15; 0.3 | 900 had come when it was stopped at 26 s | 25; 1,071 |
| 40; 1 | Not tried | **567 had come after 60 s** |

So relays that are about a hundred times slower than real ones still stall a start. The line is paced by the clock, and does not slow down for them. The 500 direct nodes also move to the same relays meanwhile, and are not patient. Those two are the next steps.

**The price.** While the crowd lasts, a node leaves a paused relay after 3.2 s and not 0.2 s. A leader's death then costs its successor one handshake with each node, inside the relays' connections.

## With stand-ins

These are `bench/stand_ins.py --nodes 2000 --replica-cores 0 restart`, with four shards on eight cores of a machine whose load average was about 80. Each figure is one run. The stand-ins were patient.

| | Before (3f3517c7) | After |
|---|---|---|
| A new farm: a replica's most descriptors; ready, s | 6,434; **7.6** | 2,162 and 1,948; **23.6 and 15.1** |
| Its detours; healthy nodes lost | 1,645; 0 | 27 and 0; 6 and 0 |
| Every process restarts: descriptors; ready, s; nodes lost | 6,705; 21.0; 208 | 2,018; 12.7; 42 |

**So a new farm of 2,000 is ready later than it was.** In the second run all but two nodes were ready after 7.7 s. Then a few at a time were not, probably while the direct nodes moved to relays, and the benchmark waits for a moment when all are.
The old design makes those moves after it is ready, and for every node.

## On 10,000 real nodes

A draft of da67f3a0, without the patience above, ran once on 100 machines, with the replicas on eight more. All nodes started at once.
**The farm was ready after 105 s,** where it had never become ready before. No node was lost or quarantined meanwhile, and seven leaders had about 1,300 descriptors at the end.

Shard 0's leader was the bottleneck. It reached 9,800 descriptors, and its machine a load of 28, so `kiln cluster bootstrap` gave up on it after 60 s. Why so many nodes dialled it was not traced.
[Releases then ran](slow-leaders.md#with-those-changes-on-10000-nodes), with faults.

## What is not bounded

- Each node's first call is a connection to a contact, so a contact briefly has its share of the farm. With fewer than 16 contacts, a node's first search asks three of them.
- A node that restarts may ask a saved partner, which sees too few newcomers to estimate the line.
- A node that no relay has served for 2 s and its slack, which is 10 to 30 s in a large farm, dials the replica itself.

## The check of peers

[A node that was cut from its peers was quarantined late](relays-tested.md#what-was-found), since a late leader excused silent peers, and such a node has lost its relays too.
The excuse was also too narrow. A resting node seldom sees a late grant, and 3,000 starved stand-ins had 2,441 quarantines in 90 s.

In a farm with relays, a silent peer now counts only if its machine is out of reach or refuses the connection. A kernel answers however slow its node is. A late leader excuses that only if the leader's machine seems out of reach too.
In six seeds of the simulation, a cut node was quarantined after 8.3 to 12.0 s. A test in which three nodes in four are slow quarantines none, and fails with the old rule.
A link that lets connections open and then loses all their data is no longer found by this check in such a farm.
