# Compaction, and who pays for a shared pack

**Problem.** Storage was kept and charged by the pack, with all that the pack refers to. That had two effects.

- A 200 MB file that was edited and uploaded 1,500 times, with only the newest kept, took 5.2 GB and was still growing. Each
  upload's pack has nodes that link to older packs. Those nodes soon die, but one live chunk beside them kept all that
  they referred to, and so on back to the first upload.
- Whoever stored a file first could attach anything to its pack. A user who later pinned those 9 KB paid for 80 MB.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| Uploads stop reusing packs that are mostly dead | It deletes nothing new, so it is the safest. But the client sends the live chunks again, a folder's index links to old packs without asking, and it does nothing about baggage. |
| Charge a user at most the lengths of their handles | Someone must pay for the rest. If the writer does, anyone can keep a writer charged by pinning one small file. If nobody does, it is free storage. |
| Copy live records into new packs, and move the pin | Only the collector would delete. But links lie in nodes, so every node above a moved record is rewritten, in every snapshot that shares it. Ended tasks and stored results cannot be given new hints, so they would keep the old copy too. A hint to a file inside a tree has no name to fall back on. |
| **Drop the dead records, and keep the pack's id** | No link or hint to a live record ever goes stale, so readers did not change. Nothing crosses the network. The price is a second way to delete data, which needs the argument below. |

Small packs are not merged, since that would change ids. A pack with one chunk left wastes about a tenth of its space.

## How it works

Once a period shard 0's leader (`store/leading/compact.rs`) reads the jobs, pins and packs, and has holders follow links from
the roots (`mark.rs`). A record's number is its place in the pack as first written, so a set of records is a small bitmap. A pack that refers to no other,
and into which links of four fifths of its size lead, is taken as whole without a call. That is nearly every pack.

If a fifth of a pack is unused, or it refers to a pack of which nothing is used, its unused records are *condemned* in the catalog. The next
round *prunes* those that are still unused. Each holder then writes a smaller copy under the same id and digest, and reports it, which
removes the dead references. The collector does the rest.

## Why it loses nothing

The claim is that a record is never pruned while a job, a pin or a name leads to it, or while someone who was told that they have it
is putting it into one. It rests on the collector's rule: a hold becomes a committed job, result or name within a period, [or that is refused](bugs/k1-stalled-commit.md).

1. **Whoever took the record up before it was condemned** has it in a job, a pin or a name a period later, or has renewed their hold. The round that
   prunes begins at least a period after the catalog confirmed the condemnation, and marks afresh.
2. **Whoever takes it up afterwards** does so in one of five ways. Each either *pardons* the record in its pack's shard, which orders that
   against the pruning, or goes through something that is marked.

   | Who | What protects it |
   |---|---|
   | An upload, a pin, or an argument with a hint | A node follows every link, and then holds exactly the records that it reached. If one has been pruned, that fails. |
   | Whoever finds an object by its name | Every name is a root. An unused name is itself condemned and pruned first, and finding it pardons it. |
   | A reused result | It counts at once only if no pack below it has anything pruned or condemned. Otherwise its links are followed as above. |
   | An attempt, for what it wrote | It holds its packs whole three times a period. If one has been pruned all the same, its result is refused. |
   | An attempt, for what it was given | Its job has those objects in the ledger, where they are roots. [The jobs are read twice](bugs/loan-outlives-its-job.md), so that a short job cannot lend between two scans. |

3. **A scan is not a snapshot,** but an object can pass from one job or pin to another only in those ways. Jobs and pins are read both before and after
   the packs, so a name that a former leader's compactor prunes meanwhile hides nothing.
4. **Marking errs only towards keeping.** If no holder of a pack answers, that pack and all that it refers to are kept whole.
5. **A repeated or delayed command undoes no pardon.** A condemnation names the round that it replaces, and a pruning the round that it completes.
   A new leader reads the condemnations that stand, and waits a period before the round that completes them. At first it trusted only its own,
   and seeds 18211 and 18222 showed the price: no leader lasted for two rounds, so almost nothing was pruned.
6. **A crash at any step leaves a sound copy.** The catalog commits first, and holders drop only what it says. The smaller copy is fsynced before the old
   one is erased, and a restart that finds both keeps a whole one. Every copy, however far behind, has all that is live, so each counts
   and any can repair another. A holder that missed the news learns it at its next scrub.

A copy that lacks *more* than the catalog says is never deleted for that. It may come from before a pack was collected and brought back from an archive, and then it does
not count. Or the catalog may have been force-recovered from an old disk, and then it may be all that there is. The catalog cannot tell which, so it
[takes records as pruned only if every holder lacks them](bugs/old-disk-prunes-a-pinned-upload.md).

## Who pays

A user still pays for the whole of each pack that they wrote and need. Of other packs they pay for the records that the marking reached from
their roots, and the unused rest is the writer's until it is pruned. A plain hold no longer costs anything, since it keeps nothing from being pruned. A user who
keeps pardoning a name or a record pays for that.

Pruning cuts a chain of packs that nobody needs, but its writer can pay to keep one. So after 24 layers of references, a result's own links say which
packs are checked. A pack may no longer refer to one that it has no link to, since nothing could have pruned that reference.

### Pinning more than a quota

A pin of what another user has written costs nothing until they let go, and then it is too late to refuse. Charging every user for all that they need was
ruled out: 2,400 engineers would each pay for the same snapshot, and default quotas would count it as often. Charging at the moment of the pin was too, since the next census
would take it back. So a node now makes each pin, notes how much of the object others wrote, and refuses it unless all of that user's pins fit in their quota. The sum
counts shared parts twice, so when it is too large the pins are walked together.

Jobs' arguments are not refused in this way, or nobody with a small quota could build the studio's snapshot.

## What went wrong

- The first design held whole packs, as the collector does. A user who uploads more often than once a period would then have kept every pack from being pruned.
- An upload learned what was condemned only when it first met a pack. One that stalled, and then linked to a record that it had been offered long before, was refused at its end.
  A test found it. It now asks again at each renewal.

- A pardon that came between a scan and the next condemnation was never seen, so its user kept data at the writer's expense. Pardons now last two rounds.
- The first version of the fault scenario did not notice a compactor that skipped one link of each reply. A pack of which nothing seems to be used is pruned only after six rounds,
  and the scenario had about four. With more rounds it noticed two times in three, and with more versions kept, five times in five.

## Checked under faults

[The figures](figures.md#space-under-repeated-edits) are 1.1 to 1.2 times the live copies, and under 1% of a release's time.
Each of these is one run of `cargo xtask faults --seed S --edits`, with the flags shown. The last three came after the fixes above.

| Seed | Flags | Faults | Packs pruned | Reads | |
|---|---|---|---|---|---|
| 16101 | 150 s | 42 | 78 | 30,365 | Held |
| 16102 | 150 s, `--every-kind --rebuilds` | 40 | 241 | 32,616 | Held |
| 16103 | 150 s, `--hostile` | 48 | 6 | 30,918 | **Failed**: see below |
| 16103 | The same, on a machine of its own | 48 | 5 | 17,074 | Held |
| 16104 | 120 s, `--nodes 4 --shards 3` | 32 | 129 | 22,523 | Held |
| 16105 | 300 s, `--every-kind` | 66 | 274 | 30,497 | Held |
| 16106 | 300 s, `--rebuilds --set store.hold_ms=2000` | 96 | 141 | 23,860 | Held |
| 16107 | 300 s, `--nodes 5 --shards 1` | 91 | 495 | 28,733 | Held |
| 16111 | 240 s, `--every-kind` | 71 | 365 | 25,794 | Held |
| 16112 | 240 s, `--rebuilds --set store.hold_ms=2000` | 74 | 332 | 25,095 | Held |
| 16113 | 200 s, `--hostile` | 45 | 74 | 21,516 | Held |

The failed run lost no data. Thirteen small jobs took up to 10 s while the machine's load was over 100 and its disk took up to 0.7 s for each fsync. A crash-looping node also interrupted tasks
in four crashes, where three are allowed. [That was a handover](sick-nodes.md#seed-16103) to the sick node.

On three virtual machines with six nodes, under `kiln-faults load --editors 6` for seven minutes, two machines lost power in turn and then all three at once. Every promise held, with 1,467 packs
pruned and 64,574 reads. Those cuts were not aimed at a rewrite; a unit test tears each block of the old and the new copy.

With up to 80,000 packs, on a busy machine, a round took 0.4 to 1.9 s.

## Left

- What a task wrote and a reusable result leads to stays whole until disks are 80% full, because stored results cannot be listed. Nobody pays for it.
- A stored result misses if it needs a part of an upload that has been pruned.
- Marking starts afresh in each round, and keeps a few hundred bytes for each pack on shard 0's leader. Rounds are spaced by four times their length, up to eight periods.
  A studio's millions of packs have not been tried. A user who pays for a very deep tree can make rounds slow, which delays compaction and the charges that follow from it.
