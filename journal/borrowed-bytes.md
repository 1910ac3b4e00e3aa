# Borrowed bytes, and computing a lost result again

A result could refer to a child's blob whose holders were both dead, and still be joined: only the packs that an
attempt wrote itself had receipts. A review found it. `cli/tests/cluster/borrowing.rs` has the cases.

## Who is asked whether a pack has two live copies

| Option | Why not, or why |
|---|---|
| The catalog and the roster, as reuse does | The roster is about 120 KB at 1,000 nodes, for each result. A holder that has been paused still counts for 3 s. A pack is not in the catalog for its first 2.5 s. |
| The hints, checked by the ledger | Hints are stale after repair and trimming, and say nothing of the packs below a tree. Each refusal runs the task again. |
| **The holders themselves** | One call to each holder for each layer of references, however many objects there are. No leader is asked while all is well. |

These were weighed by reasoning; only the last was built. A result that is all the attempt's own, and was stored in the
last second, asks nobody. The answers become receipts, so the ledger still refuses a result whose holder crashes before
the commit. A result that contains a whole 40 GB snapshot asks every holder of that snapshot.

A pack's references cover all its records, so they can name a lost pack that the result does not need. When one is
missing, `objects/read/needs.rs` follows the result's own links before anything is waited for.

## How the second run's bytes reach those who wait

Trees, specs and outcomes link to packs by id, and a second run writes packs with new ids.

| Option | Why not, or why |
|---|---|
| Change the ended task's hints | Trees that were built on the result, and siblings' specs, still lead to the lost packs. |
| Aliases in the catalog | Readers, repair, collection, reuse and verification would all have to know of them. |
| Run again under the old ids | A task that is not repeatable would store other bytes under ids whose holders may come back. |
| **Run again under new ids, then rename the packs** | Equal writes fill equal packs. The catalog's digest proves it, and nothing else changes: the pack simply has new holders. |

The second run is a task of its own (`ledger/recompute.rs`), since an ended task never changes. It takes its children's
ids from the original, so a parent that is run again finds them as they ended and runs none of them.

It does not help in these cases. Most now lead to [a fresh start](fresh-starts.md):
- the result's handles differ;
- the handles are the same but the task wrote in another order, and the data is reached through a tree. An object that is
  read or returned by its own handle is still found, by its name;
- the data is a module, an upload, an argument that a running parent wrote, or a part of a reused result that another task wrote;
- the task was restarted, and an argument that it had written before is [lost too](quotas-at-the-door.md#checked-independently).

## Names that children publish

A name that a child publishes is checked when that child's result is accepted, and then gets a third copy. It was not checked again, so a job
whose disks had been wiped since then succeeded, with outputs that nobody could read. These were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| The ledger keeps each name's receipts, and checks them at the job's end | They are stale after any restart or repair, and the ledger could only run the root again. |
| Each outcome carries its descendants' names up to the root | Every join would pay for them, at every level. |
| **The root asks its leader for the names, and confirms them as it does its result** | Copying and recomputing then need no change. It costs a call and a quorum's round trip, beside the storing of the result, for a root that has children which may publish. |

A review of that found two more cases. If only another copy of an object is left, the root publishes the name again, or the job would not keep that copy.
And a root that has started again asks only once its spawns are in the ledger, since they decide whose names count. No test forces that second order.

**Left.** If the root does not wait for a child, and that child ends while the root is storing its result, names from below it appear without a second check.
Checking those too could fail a job over a name that never appears. A name that is published again also counts twice against the job's 8 MiB.

## A reader and a recomputation on one node

A test failed now and then, with four runs of a task where there should be two. A node remembered one lost pack for each object. The reader of a lost tree blamed its
old copy, and the tree's recomputation blamed a file in its new one. Where both ran on one node, the recomputation could be told that it waited for itself,
and counted a miss. A node now remembers several causes. And an attempt whose result lacked something goes on once that is back, instead of starting again.
The cause was read from the logs of one failure; no test forces that order.
