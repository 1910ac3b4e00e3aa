# Silence alone loses no node

**Problem.** With [relays](relays.md), a leader's death among 6,000 stand-ins lost over 4,000 healthy nodes. On 6,000 real nodes the start lost 5,374. A node whose relay was behind looked dead, unless it was among the 256 that the leader called in time.

## A test with a cost for handshakes

The simulation could not show this, since nothing in it takes processor time. The test hub's endpoints can now run on *processors* (`net/testing/processor.rs`), which charge for each handshake, packet and byte on a paused clock.
`crates/shard/tests/shard/relays.rs` puts 500 real workers on ten of them and kills the leader. Counting handshakes by their purpose showed four ways in which the overload fed itself.

| Cause | Seen as | Now |
|---|---|---|
| A new leader doubts every node's fences. It pinged them, twice as many on each tick, whenever fewer than 17 had come in a tick. | 500 handshakes in its first second, which no cancel was waiting for | A crowd is pinged only while a cancel waits, and at the pace below. |
| It called 128 absent nodes every half second. | More handshakes than it could do | The same pace |
| A node whose pings were late pinged all its partners, and asked each to ping the others. | 1,600 handshakes in a quarter of a second | While a leader is late, late pings prove nothing. |
| Races and dials gave up after 5 s, and went to the back of the queue. Nodes moved from relay to relay, and back. | No session opened in 20 s | Patience grows to 16 times, covers dials, and ends at the first prompt answer. No node moves back until the farm is calm. |

These were changed together, so **what each gains by itself is not known.**

**The model was wrong twice.** Its first costs were more than the farm could pay with no fault. And its handshakes stood in one queue with all packets, where a real node has a line for them. That kept every version collapsed.
With packets of 0.7 ms, which is more than the relays can carry, no node is lost but only 136 of 500 are back after 20 s.

## The rule

| Option | Verdict |
|---|---|
| Each relay says up to when it has read, and its nodes are timed by that | This was [the advice](collapse.md#advice-for-relays). It does not cover a node that is between two relays, or a new leader. And a relay that has stopped would hide its dead nodes, so calls are needed anyway. |
| Lose a node only when a direct call fails, and double the calls while none is answered | Tried first. An overloaded leader gets no answers either, so it called everybody and lost 134. |
| The same, with a few *witnesses* called behind each batch | The leader learns whether it is keeping up. But when no node had a session the witnesses were replicas, which were prompt while all nodes were slow. It lost 464. |
| **That, and no failure is believed while most nodes are silent, or eight have just answered late** | Chosen |

A node that is not lost keeps its place on the roster, and its copies count. Its tasks move when its lease ends, and it is given up after 30 s. Machines that are off and processes that are dead are found as before, by the kernel's answers.

**The price.** While every relay is 2 s behind, a paused node is found within 10 s and not 5. With one relay behind it is found in the usual time.

**The witnesses were not enough.** On a machine with a load average of 200, they let the leader shake hands for as long as its queue stayed short, and signatures became the largest item on its own thread.
So it now pays for at most 40 answered calls a second, after the first 300, and calls the longest silent first.

## A farm's start

On 6,000 real nodes, with 20% of the processors' time stolen, the start collapsed for four minutes.

| Seen | Now |
|---|---|
| 22,760 detours, and 4,511 quarantines for them | A large farm's nodes take none. One that has had no grant yet first asks a contact how large the farm is. |
| Thousands of nodes moved onto a list of three relays. | A node waits until there is one for each 256 nodes that it knows of. |
| Nodes took up to 2.5 minutes to move, since each first needed passes for 17 of 32 replicas. | It needs only the leaders', and each node begins at another. |
| A node panicked while it sorted its relays by a key that read the clock. | The keys are taken once. |

With these, at 46999156, 6,000 real nodes were ready in 23 s. A release took 35.3 s with its leader killed, against 38.9 s with no fault, and no healthy node was lost. Those are single runs.

**10,000 real nodes did not start,** at once or in two waves. The machine of shard 0's leader was flooded with connections for five minutes, and the other leaders ran out of descriptors, since nodes stayed direct.
134051af lets any leader pass the list of relays on. **That followed a wrong guess,** that no relays had been chosen, and it was not measured. What is needed is a pause between dials that grows with the farm and covers a whole machine,
and a move to relays for each shard by itself.

**Not built:** starting through relays that the plan names. A leader that dies before its nodes have moved still costs two handshakes for each, and a node that is paused meanwhile is still found late.

## With stand-ins, on a machine of their own

These are one run each of `bench/stand_ins.py --brief --seed 6701` at 000e7985, on 32 cores with four shards. The stand-ins and their relays share 16 of the cores. "Before" is [276aeddf](stand-in-nodes.md#figures), on another day,
so the two were not timed in turn. In the run of 6,000 the machine's processors waited 570 s for their host, and ran for 3,590 s. No job failed or gave a wrong answer.

| On 6,000 | Added to the release, s | Everyday p99, s | Healthy nodes lost | Before: added; lost |
|---|---|---|---|---|
| No fault | | 1.1 | 0 | |
| The leader is killed | **15.2** | **18.7** | **28** | 15.3; at least 4,099 |
| The leader is paused | **14.7** | **16.9** | **41** | 13.2; at least 2,545 |
| A relay is killed | -1.0 | 2.3 | 0 | 0.1; 0 |
| A third of the nodes are killed | 2.2 | 5.6 | 0 | 6.7; 66 |

**So the losses have nearly gone, and here a failover is no faster.** Nodes took 19 s to return, and the other shards' jobs waited as long. Each time the shard changed leader once more, which was not traced.
Real nodes showed none of this, so the likely bottleneck is the stand-ins' own cores: 375 share each, and a failover cost each about 2.8 ms in a run of 900. The few that are still lost were not traced either.

| Stand-ins | Ready, s | An idle leader: cores; MB; descriptors | Before |
|---|---|---|---|
| 6,000 | 7.8 | 0.21 to 0.29; 265 to 304; 786 | 7.7 and 29 s; 0.52; 345; 780 |
| 10,000 | **Not within 90 s** | | 73 s |
| 18,000, in two shards | **Not within 90 s** | | The same |
| 30,000, in two shards | The run was stopped after 125 s, with no result. | | Not within 90 s |

**So there is no trend to 30,000,** and the start of 10,000 may have become slower. A start costs each node two handshakes with each leader and a pass from each replica, and that is the next thing to remove.
