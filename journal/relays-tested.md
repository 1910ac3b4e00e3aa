# Relays and the restart rule, tested independently

**Question.** Do [relays](relays.md) and [the event history](event-history.md) keep the promises when a tester who wrote neither tries to break them?
No run gave a wrong answer, lost confirmed data or had a healthy node taken for lost. Two faults cost more time than they should.

Each run had 13 to 16 node processes, each in a network namespace, with `relay_above_nodes` lowered so that three were relays. The builds were 9fe0e3de and 276aeddf.
The machine's load average was 100 to 500 on 32 cores, so the times below only compare with each other.

## What was promised, and checked

| Promise | Check |
|---|---|
| [The five promises](../docs/guarantees.md#the-promises) | A record of all that eight users sent and got, with the nodes' `attempt_trace`, against a model |
| A bad relay costs no more than a dead node, and gets no healthy node lost. | Each node ran a parent that spawned a child there three times a second. The gaps show its stalls, and a second start would show its loss. |
| A restart replays, and fails no task. | Each child's arguments had a hash of every clock reading and race before it. Each step had to have one task id, and to publish one name. |
| A timer never fires early, and the log decides races. | Races of children against timers, by the guest's `monotonic()` and by the machine's clock. A timeout of ten minutes surrounded each parent. |
| `monotonic()` never goes back, gains, or shows less than a child took. | Two readings in each step |
| A client's cancel holds below a parent that restarts. | Nothing below it started afterwards, and the job still succeeded. |
| A restarted parent's lost blobs are computed again. | Its own parent read them 8 or 15 s later, and the client compared their bytes. |

## The runs

| Load | Faults | Jobs | Checks |
|---|---|---|---|
| Mixed, in three runs, with seven cancels of over 15,000 tasks | 75, nearly all on relays | 1,321 | 187,036 |
| Parents that race timers, in five runs, with 1,050 restarts, 918 cancels and 549 recomputations | 94, with wipes of up to nine stores at once. Twice a second, some node's time of day jumped, by 2 s to 400 days. | 1,354 | 60,817 |
| The parent on each node | 80, one at a time | | |

Two jobs failed, as documented: a wipe made them need a new try, and a client had cancelled a step.

| Fault | A healthy node's longest stall, s |
|---|---|
| None, or a relay is killed, restarts in a loop, or is drained or revoked | 0.4 |
| All three are killed, drained or revoked | 0.4 to 0.8 |
| A relay is paused | 1.4 |
| A relay has a link of 200 kbit/s | 1.0 to 1.9 |
| All three are paused, stutter, flap, or are cut from the leader, from their nodes or one way | 1.7 to 3.7 |
| The leader is killed, alone or with one relay paused or all three killed | 0.6 to 0.8 |
| The leader and all three relays are paused | 3.9, 5.2 |
| **One relay, or all three, drop packets of over 700 bytes** | **6.3 to 10.9** |

A leader's death also cost no more when the relays had no free descriptors, or one's clock was 30 years ahead. After all nodes restarted at once, they were ready within 1.5 s, even if the old relays stayed down.
A node that was paused while every relay was revoked and every replica drained came back at once.

## What was found

| Finding | Control | Shown |
|---|---|---|
| While a relay dropped large packets, a tiny job on one of its nodes took 9.0 to 9.5 s. | 1.3 s if the relay was dead, and 1.5 s with no relays | 3 of 3, on both builds |
| A node that was killed while its relay was paused was given up after 2.9 to 3.1 s. The promise is 2 s. | Under 0.1 s with a live relay, or with none | 4 of 4, on both builds |

f76fc482 and 50fad702 [address them](relays.md#tested-independently). They came after both builds, so these runs do not check them.

## Alarms that were the checkers' own

Each was traced by reading the task's events. The checks were left as they were.

- **Four results had a clock reading of an earlier attempt,** which the mixed load's checker took for that attempt's result. That checker is older than the event history. Two were parents whose last reading had been logged,
  and two were childless tasks with a timer. A restart now replays both. So a clock no longer tells attempts apart, and that check needs another mark.
- **One timer of 301 ms seemed to fire after 21 ms.** The check counted from the spawn that followed the timer, which came 298 ms late. The step took 319 ms by the machine's clock.
- A first run of the racing parents is not counted. It quoted labels wrongly, and took recomputations for new tries and a cancelled child for a winner.

## Not tried

- More than 16 nodes or three relays, so no relay was overloaded by its own nodes
- A farm that shrinks until it gives up relays. With six nodes left and a limit of 13, it still had two after 10 s.
- Pools, transient relays, and credentials that expire or are renewed while in use
- Monotonic clocks that drift, Python parents, modules of a5f5ea1a, and native commands

## After resting sessions and compression

**Question.** Do the five promises survive the changes since ab9847f9: resting sessions, the rule for silent nodes, shared commits, express work, fewer hashes and compression?
They held in every run. One change has slowed quarantine.

Each run had real processes on one machine, whose load average was 50 to 220 on 32 cores. The fault harness recorded what clients sent and got, and its checkers read that with the nodes' traces.
614135e2 was optimised. The builds with compression were not, and for those the harness's data was changed so that two stretches in three compress to half.

| Recorded load, with `relay_above_nodes=0` | Build | Faults | Jobs | Cancels | Result |
|---|---|---|---|---|---|
| Seed 901, 10 nodes, 120 s | 614135e2 | 37 | 1,264 | 932 | Held |
| Seed 902, 12 nodes and two shards, 180 s, `--edits --rebuilds --caches --late --pins` | 614135e2 | 51 | 1,553 | 1,114 | Held |
| Seed 904, 10 nodes, 90 s, `--hostile` | 614135e2 | 20 | 1082 | 561 | Held. Beside an attack, small jobs took at most 0.8 s. |
| Seed 903, 10 nodes, 150 s, `--edits --caches --quotas --every-kind` | a582d305's code | 36 | 946 | 683 | Held |
| Seed 904 again | a582d305's code | 20 | 744 | 364 | The five promises held. **Quarantine came late, and small jobs beside attacks took up to 13 s where 5 are allowed.** The second did not show in the optimised build, which lacks compression. |
| Seed 905, 9 nodes on three cores, 120 s, `--edits --quotas` | 000e7985 | 37 | 238 | 158 | Held |

### What was aimed at

| Idea | How | Result |
|---|---|---|
| A cancel is acknowledged while a resting node can still start a task. | An idle node was paused, cut off, muted or deafened, or its relays or its leader failed, just before or after its tasks came. Ten mixes, each both ways, had 80 cancels. | Nothing started afterwards. The slowest acknowledgement took 3.2 s, with a paused leader. |
| A node that answers the leader but cannot rejoin outlives its fence. | All relays failed while the replicas took no connections. The leader moved such nodes' tasks 14 times, and 24 cancels came meanwhile. | Nothing started afterwards, and no zombie was accepted. Guests on those nodes had stopped by 2 ms after the acknowledgement, which took up to 7.6 s. |
| The older scenarios fail with relays. | Five of cancels and eight of zombies, with four more nodes that began at rest | Held. One missed its point, since a node that reaches only peers now reaches its leader through them. |
| A damaged compressed chunk gives wrong bytes, or is never healed. | On one node at a time, all 231 frames got a false size, a wrong mark or junk, and then bits were flipped all over. Then the other two were damaged, and at last all three. | The same bytes came back until all three were damaged, and then an error. |
| A user's file is taken for a compressed record. | 61 files were cut from a node's own packs, with and without their marks. Others had sizes from 0 to 1 MiB at the format's edges. | The same bytes came back. |
| Plain packs no longer open. | Those of 614135e2 were read, added to and healed. | The same bytes came back. Healed copies were compressed. |
| Repair, compaction, quotas or a full disk go wrong with compressed packs. | Eleven scenarios, with data that compresses | Held |

Reading found no hole in these:

- Tasks that are taken from a stranded node are also stopped and fenced, should it return before that commits.
- A forwarder that outlives its leadership can only write batches that the log skips.
- Every way in which a copy is damaged, pruned, retired or erased raises the count that a remembered confirmation checks.
- The roster's pages carry no problems, which are all that is hidden from users.

### What was found

**With relays, a node that is cut from its peers is quarantined about 6 s later, and sometimes not within 22 s.** The harness allows 15 s, but its suite never tries this with relays.
Such a node has lost its relays too, so its leader is late. Since 46999156, `worker/peer_check.rs` then takes silent peers for overload, and begins its four rounds again.

| `a_half_connected_node_holds_no_task_up`, with relays | Seconds until quarantine |
|---|---|
| 614135e2 | 12.6, 14.1, 16.4 |
| 000e7985, unoptimised | 13.8, 14.0, 18.2, and over 22 |
| The same, in turn, without `has_seen_delay_within` there | 7.2, 8.1, 9.3, 11.0 |

It is not fixed. Removing the excuse would let an overloaded farm quarantine healthy nodes, which is why it was added. It might instead lapse once the node has a prompt grant by any way.

### Not tried

- 134051af, which came later. It was only read.
- More than 12 nodes, so neither the pace of a leader's calls nor the rules for a large roster were under strain
- Packs of a released format, a backup of compressed packs, native commands and Python
- An attack made for the express path. Only the harness's own attacks ran beside it.
