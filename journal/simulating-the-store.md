# Simulating the store

**Problem.** [The simulation](simulation.md) had no store and drove no catalog. The store's losses were all found by hand or by reading, and most needed several rare events in a row.

## What is real

`testing/store-sim` runs three to six whole stores and two users' clients: the disk's code on real files, scrubbing, repair, trimming, archives, the collector and the compactor, with one to three real catalogs.
The aim was to change the product as little as possible, so that what is simulated is what ships.

| What is not deterministic | Option left | What was done |
|---|---|---|
| The file system | A trait over the disk, as the replicas have. It would fake the segments' code, where a missing fsync would be. | The program defines `fsync` itself, and notes what each call makes durable. A power loss keeps or drops each other block and name at random, and may come during an fsync. |
| Random numbers, and the order of hash maps | Hand a generator to every part, and forbid the standard map. The next change would undo it. | It defines `getrandom` too. Each seed has a process of its own. |
| Blocking threads | Wrap every `spawn_blocking` | One real thread, which runs only while its process's tasks all wait. |
| The disk's two writers | | `Writers::Tasks`, which is the one switch in the product. |
| Raft and the ledger | The real ones. They have their own simulation, and a healthy log seldom repeats a command twelve periods late. | Each request may be lost, repeated or late, and so may each reply. A leader that is paused or cut off goes on collecting beside its successor. Jobs are lists of objects, with the ledger's checks of epochs and receipts. |

The faults are kills, power losses of one node or all, pauses, partitions, one-way cuts, stalled connections, new leaders, wiped disks, old disks and rot. Each seed takes a few of those kinds, for 80 periods.

**The check** reads the segments by itself, five times a period, and follows every link from every job, pin and name. Each record that a job or a pin reaches must be fsynced on two nodes, less those where a fault destroyed its pack,
and each that a name reaches on one. None may be collected or pruned, and a copy that the catalog counts must be there. After the faults, repair must restore two copies, a real client must read every byte, and once all is
released no pack may remain.

A seed takes about 4 s of processor time. CI runs 16, and one twice to see that it repeats.

## What it found

- [A late report named a deleted pack](bugs/late-report-names-deleted-pack.md).
- [A pin was confirmed on an object that had lost its name](bugs/pin-of-an-object-without-a-name.md).
- [A job was accepted with an argument whose only copy was damaged](bugs/damaged-copy-admits-an-argument.md).

**The check was once taken to be wrong, and was right.** In 7 of the first 150 seeds a submit's old hint led to garbage that one holder had brought back, and the check wanted two copies at once. It was eased
to one for such an argument. [That hid a loss](bugs/damaged-copy-admits-an-argument.md), so the submit now makes the second copy, and the check is as it was.

With the three fixes, 500 seeds passed. The workload was then aimed further, as below, and 200 seeds of that passed.

## Which losses it can find

`testing/store-sim/without_fixes.py` takes out one rule at a time. A seed counts only if it passes with the rule in.

| Without the fix of | First seed that fails |
|---|---|
| [k1-stalled-commit](bugs/k1-stalled-commit.md) | 0 |
| [suspect-phantom-holder](bugs/suspect-phantom-holder.md) | 2 |
| [store-stale-refusal-deletes-reused](bugs/store-stale-refusal-deletes-reused.md), which shares that fix | 0, by the phantom copy and not by the later loss |
| [loan-outlives-its-job](bugs/loan-outlives-its-job.md) | 32 |
| [old-disk-prunes-a-pinned-upload](bugs/old-disk-prunes-a-pinned-upload.md) | 44 |
| [suspect-paused-writer-names-broken-tree](bugs/suspect-paused-writer-names-broken-tree.md) | 80 |
| A pack's fsync, its folder's, and a hold's rescue of condemned records | 0, 0 and 2 |
| [late-report-names-deleted-pack](bugs/late-report-names-deleted-pack.md) | 194 |
| [compactor-trusts-an-overpruned-copy](bugs/compactor-trusts-an-overpruned-copy.md) and [overpruned-copy-counts-for-a-result](bugs/overpruned-copy-counts-for-a-result.md) | **None of 200** |
| [pin-of-an-object-without-a-name](bugs/pin-of-an-object-without-a-name.md), a repeated `Advance`, and a late unpin | **None of 200**, or of 160 for the last |

Chance alone did not find the loan or the paused writer in 90 seeds or more. So some jobs are now deleted just as they confirm a loan, jobs take up packs that have just come back, and old disks that have pruned those are put back.
That has a price: the workload before it found the late report at seed 33, and the repeated `Advance` at seed 9. Two early "finds" were false, too: taking a rule out had only stirred the run into what looked like the pin's bug. So read each failure, and not only its seed.

**Not simulated:** recomputation, links to earlier attempts' packs, drains, quotas' refusals, archives found through the key-value store, forced recoveries, hung or unreadable disks, and two threads of one node running at once.
So [the trimming of a good copy](bugs/suspect-trim-deletes-readable-copy.md) is out of its reach, as are the losses whose fixes are in `node` or `shard`. The fixes of [a pin undone by an earlier try](bugs/store-pin-undone.md) and of
[an old order to prune](bugs/suspect-old-answer-prunes-restored-pack.md) were redesigns, which no switch takes out.
