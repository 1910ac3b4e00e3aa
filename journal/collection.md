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
