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

A hold must be turned into a committed job or result within a period, two minutes by default. That was once an assumption,
and [is now checked](bugs/k1-stalled-commit.md). The collector times that on its own monotonic clock, and the catalog's clock moves
only when the collector says. A cluster that is switched off for a week loses no pin.

A `put` pins its object for a day, since nothing else refers to it yet. `kiln unpin` ends that early.
Each user has their own pin on an object, and only an operator ends everyone's.

The collector's unit is the pack. [Compaction](compaction.md), which came later, drops dead records from live packs.

## When disks fill

Finished jobs used to keep all that they referred to for a day, however full the cluster. Expiring jobs early was
ruled out: it would take results that a join has confirmed. But most of the space is arguments and inner results,
which are kept only for reuse, and reuse checks each result's copies anyway. So shards list those apart. Each
period the collector asks 32 nodes, and if their disks are 80% full it treats the least recently held half as
unreferenced. Holds and the top-down sweep apply as ever, so this adds no race, and the ledger is not changed.

A cluster that is full of pins and jobs' own results still stays full until they lapse or are unpinned. One that
fills its last fifth within a period refuses writes until the next.

## Results stay off the catalog's path

A result's hint names its holders, so nobody need ask the catalog. Each holder reports its own copies in a
batch 2.5 s later. That is safe: the collector cannot drop what it has not heard of, and if the writer dies
its partner still reports. Packs that refer to other packs, and jobs' outputs, are recorded at once.

## Repair and scrub

A copy counts if it is sound and the incarnation that reported it is up. So a restart needs no protocol:
the node reads each pack in full and reports it again, and an empty or old disk simply reports less. Each
shard's leader copies packs that have been short for 10 s, eight at a time, the most endangered first.

Copies made during a long outage are surplus once the node returns. Each period the leader picks one for each
such pack, has all the others read from their disks, and then asks its holder to *release* it. The holder
deletes it only if the catalog, as it takes the holder off the list, still has the others on it. So two leaders
cannot each count on the copy that the other drops. A pack that has been held lately is left alone: its writer may
still have a receipt from that holder, and would report a copy that had gone. Marking released copies in the
catalog was ruled out unbuilt, since repair could not then use that node until the mark lapsed.

Every read is verified. A holder that finds damage withdraws its copy and rebuilds it record by record, so
two copies with different damage mend each other. A scrub reads everything each hour at 50 MB/s, and at once
after any damage. It reads with `O_DIRECT`, since the page cache hides rot for as long as it has the bytes.

A read that fails is not bad bytes. At start-up the two were confused, and a segment whose headers could not be
read was deleted as empty. Such places now keep their file, and each scrub tries them again.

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

## Checked under faults

With trimming, shedding and the checks below in place, on a machine whose load was 100 to 150, each run once:
`cargo xtask faults scenarios` passed all 33, and `cargo xtask faults --seed S --duration 90s` held every promise for
seeds 8101 (27 faults, 9,104 reads) and 8102 (23 faults, 7,387 reads). Those runs repair, evict and collect. Nothing
in them requires that a copy be trimmed or a result shed, so only directed tests hold those two. On five real
processes, a 157 MB upload took 473 MB, then 562 when a node came back after repair, and 473 again 2 s later.

The catalog's size follows from what is retained, plus three periods of garbage and five of collected ids. That it
levels off over millions of tasks has not been measured.

## Not believing clients

A client's word used to be taken for its packs' ids, holders and names. It could not make a read give wrong bytes,
but it could hide an object, stall its repair, or have it collected. Each lie is now closed in one place.

| The lie | Why it fails |
|---|---|
| "These nodes hold it", "it is called this", "that copy is superseded" | Only nodes may say so. Holders report a client's pack at once, and the client waits to see it listed. |
| A pack under an id that another writer has used, or will use next | An upload's ids start with the hash of a secret, which goes with each pack. |
| Other bytes under its own id, once another's upload has reused the first | The catalog keeps a digest of each manifest, and a node looks it up before it stores a client's pack. |
| A true root with false links, as an upload or as a job's argument | A node has every link followed by a holder before it names or admits the object. That reads nodes, never chunks. |
| Packs that refer to each other, so that none is the first to go | The collector drops the garbage's names, and then breaks the cycle. |

Ids that are hashes of their packs would do the work of both the secret and the digest. But a node's links name packs
that are still being filled, so it would have meant another format. (That proved too weak, and an upload's ids [are now hashes](bugs/users-two-packs-one-id-hide-object.md).) Letting false names stand and having readers try
each copy was ruled out too: there is no end to how many one user can add.

**Cycles.** The collector used to ignore one reference of each cycle among garbage. That broke its own rule: a pack went while another, with a name, still
referred to it. Whoever found that name just then held only its root, and so had an object that was lost. Holding every pack at each lookup by name was ruled out, since a
submit would then walk its whole snapshot. I first left cycles to the compactor, which prunes a pack that stays unused for five rounds, names first. That deleted code and passed the tests.
But a review found that nobody paid for a cycle meanwhile, and that it stayed for ever if leaders changed often or compaction was off. So when the garbage has a cycle, the collector now
drops its names first, by a command that a hold defeats just as it does a collection.
