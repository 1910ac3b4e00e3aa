# The fault harness

**Problem.** The simulation runs the real ledger and leases, but fakes disks, sockets, the store and the
sandbox, and it was written by people who knew the code. The promises also need a test of the shipped binary,
by someone who knows only what is promised. `crates/faults` was written independently, from the design and the
public interface; Kiln's own code was read only after the checkers were done, to sabotage it and to diagnose.
[The guarantees](../docs/guarantees.md) say how to run it.

## Choices

**Cuts are made by proxies.** Network namespaces give real TCP behaviour, but need rights that a fresh machine
may not grant. So each node advertises a proxy inside the harness, which asks the kernel which process made
each connection, and holds its bytes back while a cut lasts. A one-way cut is then harsher than a real one,
in which the missing acknowledgements soon stall both directions. What is lost is TCP's own backoff; a run on
several machines covers that.

**A full disk is a file size limit of zero**, set on the running process. It needs no mount, and every write
fails, though with `EFBIG` and not `ENOSPC`. Traces and logs come through pipes, so they go on. One node of each
seeded run also has a store budget of 24 MiB, which it soon fills.

**A result says which attempt made it.** A guest has no randomness, so each attempt draws a nonce from the
jitter of its clocks, and spawns a child with that in its arguments. The traces then tie the nonce to an attempt
and a node. Every output is generated from its nonce, so the checker makes the bytes again and trusts no handle.
A job's result lists all its accepted attempts, which fixes exactly the names that it must have published.

**A later attempt does not make an earlier one a zombie**, since a straggler may have a twin. The load polls each
shard's roster, and an attempt counts as superseded if its node was declared lost while it ran and another
started, or if it was cut off for longer than a lease.

**Only one node's disk is damaged in a seeded run.** That keeps inside the assumptions however slow repair is.
Two scenarios damage every node in turn, waiting for repair in between.

**Sabotage is written into a scratch copy**, not kept behind a feature, so no build of the real sources can
contain it. The price is that an edit to one of six lines in Kiln needs one in `sabotage.rs`, which says so.

## What it found in Kiln

All were late restarts. No run has yet shown a wrong answer, a lost job or a start after a cancel.

| Found by | What happened | Fix |
|---|---|---|
| `zombies_of_a_node_that_only_speaks_never_show` | A node that could send but not hear went on renewing for 3 s, and only then did its leader begin to count 3 s of silence. Its tasks restarted after 7.0 s. | A node falls silent after two unanswered renewals: 4.0 to 4.5 s. |
| Seed 10, 120 s | A leader was cut off. The election took 2.8 s, and the new leader then gave the old one's node the usual 2 s. Its tasks restarted after 5.02 s. | The deposed leader's node gets 1 s. |
| Seed 11, 120 s | A replica's replacement was destroyed as it was being filled. The leader waited 5 s for it, though its node was back and said so. The leader was cut off in that time, and the shard was down for the whole 10.5 s. | The leader asks the newcomer's node, and starts again at once. |

## What was wrong with the harness

- **The first sabotage of the hash check went unnoticed.** Only the harness's client read the corrupt data, and
  it has its own, sound, copy of the check. Now a guest on each node reads it too.
- **That of the fence was noticed only by luck.** Every zombie published, which needs peers, so it was still
  waiting for them when it was told to stop. Leaves with small results that publish nothing get theirs through.
- **That of the permit went unnoticed.** The scenario relied on attempts queued on a node, but a node hands those
  back after 100 ms. Now assignments wait in a paused node's socket, and the cancel is held back.
- **A connection could escape every cut.** A node that connected before the harness had noted its pid was taken
  for a client. That race was seen in one run of three. It is the likely reason why, in seed 11, a leader that
  had been "cut off" kept its heartbeats and was never deposed. A connection of unknown source is now dropped.
- **Three rules were too strict.** A join of a task below the top shows the job's names only once the job has
  ended. A node cut off from one shard's replicas may itself lead another, and then they are the unreachable
  ones. And in seed 20 a second fault left a shard with no quorum, so a cut-off attempt that ended within its
  lease was never superseded, and was rightly accepted later.
- **On two cores the huge job never grew**, since 128 slots of sleepers outran two parents. Its slots now follow
  the core count, and are as before on 32.
- **Two scenarios counted attempts where they meant tasks**, and failed when stragglers' twins arrived.

## Figures

From development builds on 32 cores that other work kept at a load of 40 to 170.

| | Limit | Worst in the scenarios, but for the misses below |
|---|---|---|
| Acknowledging a cancel of 20,000 descendants | 0.5 s | 0.12 s |
| Stopping on a cut-off node, from the acknowledgement | 10 s | 6.5 s |
| Restart after a kill, of a worker or a leader | 2 s | 1.03 s |
| Restart after silence, of a worker or a leader | 5 s | 4.5 s |

At a load of 120, two scenarios once restarted tasks after 6.0 and 6.1 s. In the one that was examined, a leader
that no fault had touched lost its quorum for 2 s at that moment. The harness has since recorded stalls of the
processors and the disk, and prints them with its verdict. They explain a miss, and never excuse it. At a load of 170, with
two seeded runs and a compiler started beside it, the huge cancel was once acknowledged after 0.58 s, and failed.

## Not covered

- Power loss. A killed process keeps its page cache, so only a run on several machines tests fsync.
- A receipt that goes stale between its making and the commit is met only by chance.
- A seeded run requires that collection and repair ran, but has no proof that a cache evicted.
- The seed does not fix how processes interleave, so a failure may not repeat. Its record always does.
