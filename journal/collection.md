# Keeping and dropping

**Problem.** Jobs, pins and packs live in different shards, with no transaction across them, and one shard
may be dropping an object just as another takes it up. Meanwhile a build makes thousands of results a
second, and none of them should wait for the catalog.

## Collection

Counting references was ruled out unbuilt: each spawn and result would write to a second shard, and a count
lost in a crash leaks or destroys. A timeout alone is not enough either, since a hold on an object's root
must protect packs in other shards. So shard 0's leader marks and sweeps, every `store.hold_ms`:

- Whoever takes a pack up (an upload, a submit, a pin, a reused result, a long attempt) first *holds* it.
  The pack's own shard orders that against its collection, so either the hold wins or it is told it lost.
- A pack is collected only after all that refer to it. References never form a cycle, since a writer's
  upper nodes go in packs of their own. So one hold on a root protects a whole snapshot.
- What was live in one scan is spared by the next, because a scan is not a snapshot.
- A collected pack is remembered for five periods, and holders delete only when the catalog says so.
  Otherwise a late report could bring a pack back while its copies were being deleted.

One assumption about time remains: a hold must be turned into a committed job or result within a period,
two minutes by default. The collector times that on its own monotonic clock, and the catalog's clock moves
only when the collector says. A cluster that is switched off for a week loses no pin.

A `put` pins its object for a day, since nothing else refers to it yet. `kiln unpin` ends that early.
Each user has their own pin on an object, and only an operator ends everyone's.

The unit is the pack, so one live chunk keeps about 3 MB. Packs are never rewritten to shed dead chunks.

## Results stay off the catalog's path

A result's hint names its holders, so nobody need ask the catalog. Each holder reports its own copies in a
batch 2.5 s later. That is safe: the collector cannot drop what it has not heard of, and if the writer dies
its partner still reports. Packs that refer to other packs, and jobs' outputs, are recorded at once.

## Repair and scrub

A copy counts if it is sound and the incarnation that reported it is up. So a restart needs no protocol:
the node reads each pack in full and reports it again, and an empty or old disk simply reports less. Each
shard's leader copies packs that have been short for 10 s, eight at a time, the most endangered first.
Copies made during a long outage are not trimmed when the node returns; they go with the pack.

Every read is verified. A holder that finds damage withdraws its copy and rebuilds it record by record, so
two copies with different damage mend each other. A scrub reads everything each hour at 50 MB/s, and at once
after any damage.

An object is *lost* when every holder says that it lacks it, or has been down for a minute by the cluster's
own account. If only the reader cannot reach them, the error is transient, and never a task's result.

## What went wrong

Both were found by tests.

- A full cluster never recovered while a client kept retrying. The upload held each pack that its hooks
  found, and only then saw that the pack had one copy and was no use. So its retries kept its own debris
  alive. It now holds a pack only once it has decided to reuse it.
- With a slow disk and a short period, an upload was told that part of it had been collected. A quick holder
  had reported a pack, which started its hold, while the others were still writing. Uploads now renew the
  holds of packs that are on their way too.

## What an independent reading found

Each of these was shown by a failing test before it was fixed.

- An upload took the name away from every other copy of its object. So a job's retained output could no
  longer be fetched once someone had uploaded and unpinned the same bytes, and any client could have a pinned
  object collected. Keeping every copy was ruled out: each upload stores a large object's upper nodes anew,
  and those would pile up. Older copies are now *superseded*: found and kept only while there is no other.
  `kiln pin` also records the copy that it saw.
- A job whose top task reused an inner task's small result gave a handle that `kiln get` did not know.
- A `put` succeeded although every holder of its first packs had been wiped meanwhile. It now checks, at the
  end, that each pack has two copies that count.
- One user's `unpin` ended everyone's, and each election of shard 0 took a period off every timed pin.
- A node gave a receipt for other bytes under a pack's id, and let them replace a damaged copy.
- Three nodes, one full and one restarting, were taken for a full cluster, which fails a task for good. So was
  a full node that was cut off. A log that could not be stored failed its task too.
- Repair tried the same four nodes for a pack for ever, though they were full.
- A guest that ignored "full" and wrote on kept every refused pack in its node's memory.

**Still open.** A client's word is taken for its packs' ids, holders and names. A hostile user cannot make a
read give wrong bytes, nor have an object collected that `kiln pin` or a job already keeps. But they can make
it hard to find, stall its repair, or spoil an upload that is under way or has only its day's pin. Closing that
needs nodes to walk an object before it is named, and to vouch for a digest of each pack.
