# Large payloads, and a second review of isolation

## One user's large results held the log up

Two attacks of the fault harness still harmed other users. In `hoard-results`, 32 results of 4 MB went through the log at
once, and another user's small job once took 5.2 s. In `reuse-large-result`, 200 hits put 800 MB through it: replicas with
512 MiB for guests reached 1.4 to 2.1 GB, and small jobs took up to 12.5 s.

A payload is limited to 64 KiB, but each of its 1,365 handles could carry a blob of 4 KiB.

| Option | |
|---|---|
| Log one copy of a result for all its hits | Not built. It helps hits only, and distinct results cost as much as before. |
| Pace each user's bytes at the leader | Not built. A node's acts are one ordered stream, so holding one user's back holds back all. The replicas would still keep every byte. |
| Count inline bytes against the 64 KiB | Not built. It refuses a link step that is given twenty small object files, which works today. |
| **Put a payload's inline blobs in a pack once they pass 64 KiB** | Chosen. The largest result falls from 5.6 MB to about 200 KB, and small payloads still need no pack. |

Blobs of up to 64 bytes stay inline, since a hint is as large. A child's arguments spill into a scratch of their own.
Otherwise the timing of spawns would change the parent's packs, and a recomputation could not restore them.

Two other things could weigh megabytes: 1,024 published names of 4 KB, and a submit's labels or inline blobs. Both are now refused.

What is left is paced on each node. The window of acts was 8 MiB for all users, which a user with forty jobs filled. Now each user has
a share. On a simulated link of 1 MB/s, another user's job of two tasks took 46.7 s before, and now takes under 8 s.

`cargo xtask faults attack reuse-large-result hoard-results` failed before, with a replica at 1.68 GB. Afterwards the whole
hostile scenario passed, with both and a new `flood-log`; the slowest small job took 2.2 s in one run and 2.7 s in another. Beside the
two old attacks alone it took 0.45 s, and beside `flood-log`, which sends 200 MB of 64 KB arguments and results, 1.9 s. Those were
debug builds, on 32 cores under a load of 140 before and 40 to 65 after.

## A flood from many nodes

An audit's seed 20223 failed: beside `flood-log`, two greedy attacks and a half-connected node, a small job took 5.12 s where 5 are allowed. Each commit took 0.2 to 0.5 s.
A user had 1.3 MB in flight on each of nine nodes, and everyone else's commands waited behind all of it.

These are the slowest small job in each run of `kiln-faults attack take-slots flood-log spawn-without-end`, altered to have nine nodes and three shards, on four cores. The variants ran in turn.

| A user's window for arguments and results, on each node | Seconds | |
|---|---|---|
| 1.3 MB, as before | 1.8 to 2.2, in eleven runs | |
| Shrunk in proportion to the last round trip, beyond 25 ms; beyond 10 ms (a0cf048) | 2.0, 2.2, 2.2; 1.9, 1.6, 2.2 | No gain. The harm is probably done by the first burst, before any round trip is slow. |
| Always 50 kB | 0.8, 1.0 | The best here, but a wide parent with large arguments could never send more than that in a round trip. |
| **48 KiB at first, doubled while the log is prompt and halved when it is not** | 1.3, 1.3, 1.5 | Chosen. |

The first 2 KiB of each event do not count, so an ordinary build's spawns are never held back. The cost to a parent with larger arguments was not measured on a quiet machine.

**This lessens the harm, and does not bound it.** The least window times the number of nodes still grows with the farm, and a flood of events just under 2 KiB, or of
results under 16 KiB, passes as before. A bound needs the leader to give each user credit, and nodes to keep a queue for each user. That was not built.

## What an independent review then found

| Attack | Cause | Fix |
|---|---|---|
| Sixty tasks that wake from a timer stop the farm | Preemption spared a job once four guests a slot were suspended | The bound is gone. It was not needed, since suspended guests resume before new ones start. |
| A job takes every place in the sandbox | Four allowances added up to more than the places | One more bound, on all guests. A larger sandbox would not do: woken guests are in no allowance, and mappings run out. |
| A stalled equal task holds another user's for ten minutes | Waiting ignored whose task it was | Another user's is waited for briefly, and longer by a large job. A signal of progress could be faked. |
| A copy with junk attached is charged to whoever pinned the object | An upload superseded a whole copy, and a pin paid for every copy | Uploads displace only damaged copies. A pin pays for the copy that was pinned, and others are kept while there is room. |
| Refused submits keep released data at its writer's expense | A node's holds named no user, and a hold moved the cost of one pack only | Holds name the user who asked, who pays for all that they keep. |
| One user fills every disk while under her quota | A pack was charged once, however many nodes it was sent to | Each copy that its writer makes past the third costs a third more. Refusing them would race with the holders' reports. |
| A node without file descriptors holds tasks for a minute | Its checks passed on old connections | It tries to open a few each second, and is quarantined if it cannot. |

The first version of the bound on guests searched all attempts at each start, and a simulated overload took 37 s of
processor time. It now keeps a count, and frees 64 places at a time.

Capping what an object costs at its length was considered for the junk, with the rest charged to its writer. That reverses
the attack: pinning one small file of a snapshot would keep all of it at its owner's expense. Only marking by object, and
not by pack, ends both. [security.md](../docs/security.md#what-is-not-defended) lists what is left.

## Checked independently

For 30 s at f1f9ceeb, one user kept 8 commands of four cores outstanding on 12 slots, and another 20 of one core. Each command took 1 s.
They got 220 and 212 core-seconds. A third user's 218 empty commands each took at most 0.6 s.
All had a memory limit that is not a round number, and the count of waiting tasks returned to 0.
The turns of a large task at memory, and of one user's jobs at scarce slots, were only read. No fault was seen.
