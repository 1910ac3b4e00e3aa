# A restore brings back all that it can

## The problem

Independent testing stopped a whole restore in three ways: with one user's job, one full node and one unopenable file. It also got a restore to count a job whose output stayed lost. The restore was a straight line with a `?` at each step, and it reported what it had *sent*.

## The rules

1. **No error is the restore's own unless the shards cannot be reached.** A batch that fails is tried again in halves. An item that fails twice by itself is named, with the error.
2. **Only what has been read back is counted.** The last step lists the cluster's own pins and records, and fetches every record that they lead to, once.
3. **A job's record is replaced if the job is not whole.** The new one leads to whatever the cluster still has, and to the backup's copy of the rest.
4. **A job is restored if its record is sound,** without the outputs and logs that the backup lacks.

`--check` uses the same inventory as a restore, and has a shard's own code decode each job. What it cannot know is whether the cluster has room, or remembers that a job was deleted.

## Options that lost

These were weighed on paper.

| Option | Why not |
|---|---|
| Split the tree that held a batch's objects whenever it overflows | The tree also failed at four million nodes. It existed only so that a leader could hold the objects, which the client's upload already does, as for a pin. |
| Keep mended outputs under pins of their own, as before | Those pins did not follow the job's, so the output went again. A lost record could not be mended at all. |
| Always replace a job's record with the backup's | That would drop what only the cluster has: inner results, and logs that the backup lacks. |
| Read back by having holders verify the links | It reads no chunk, so it would pass a copy that has rotted. |
| Restore in order of time alone | One pin that does not fit fills the disks with packs that stay held for a period, and the small ones after it fail too. So items go in classes of size, and by time within a class. |
| Try every item, however many fail | In a full cluster each failure takes a timeout. After four in a row the rest are listed untried, and they are no smaller. |

## The seeded test

`all_that_a_restore_counts_is_whole_through_seeded_faults` has two users pin, run and unpin at random, with three backups between. During each backup and restore it kills a node or the command. It restores once after every store is lost, and once into empty folders from a damaged backup, and compares every byte and owner with its model after the collector has run. `KILN_BACKUP_SEED` chooses the history.

## What it costs

A restore now downloads all that it has uploaded. Its client also keeps a link for each record while it does.
