# Splitting the store, and bounding the collector

**Problem.** `store` was five jobs in 19,500 lines, so a client built all that only a node does, and the collector's decisions could be tested only through real
nodes. The collector and the compactor also kept every pack's summary in hash maps: [1,840 MB for a million packs](retention.md#what-it-costs), with no bound.

## The crates

| Crate | Has | Needs of the others |
|---|---|---|
| `disk` | One node's segments, archive and cache | None |
| `collector` | Plans for sweeps, compaction and recounts | None |
| `objects` | Calls to the catalog and to holders, the reader, uploads and pins | None |
| `files` | The user's own files | `objects` |
| `store` | The rest of what a node does | All but `files` |

Readers and shipments used the node's disk directly. They now have a trait of seven functions, `OwnDisk`, which costs an allocation for each record that is read
locally. That was not measured. Read-ahead, range proofs and the proxy's client stayed in `objects`, though only nodes turn them on: they are woven into the reader's walk.
The node's crate kept the old name and its exports, so that no caller in `node` changed.

## The collector's memory

| Option | Verdict |
|---|---|
| Smaller summaries | Tried before. It saved a third, and is no bound. |
| Collect one range of ids at a time | Ruled out unbuilt. References cross ranges, so each range needs a scan of everything, and billing and cycles need the whole graph. |
| Marks or counts in the catalog | Ruled out unbuilt. Each round would write every live pack to a replicated log. |
| Each shard's leader marks its own packs, and sends the references that leave it | Right for the time, as below, but a new protocol among leaders, in the part that has lost most data. Not built. |
| Tables in memory-mapped files | Ruled out unbuilt. A full or failing disk would kill the node with `SIGBUS`, and a lost write would clear a mark. |
| An embedded database | Ruled out unbuilt. The tables are arrays that need no transactions, and must go on when the disk is full. |
| **Arrays over one cache of pages, swapped to unnamed files** | Built, in about 500 lines. |

The rules and their order are as they were. Each pack has a number within its scan, and each set, stack and map is a list of pages, of which `store.collector_bytes`
are in memory. A small cluster never touches the disk. Each page's checksum stays in memory, so a damaged or stale page ends the round and cannot change its plan.
That, and an index of the pages of ids, are about a byte for each pack, so memory does still grow: it would reach 1 GB at about 500 million packs. The links that wait to be followed may take 150 MB more, as before.

**If the swap cannot be written, pages stay in memory past the limit.** The other choice is to stop collecting just when the disks are full.

    cargo run -p kiln-store --example collector_memory -- PACKS [COLLECTOR_BYTES]

That runs the real collector and compactor side by side, over made-up shards. Every pack is a live leaf, and the jobs come in another order than the packs, which is the
worst case for the cache. It has no references to follow and nothing to sweep. One run each, in a development build, on a busy machine, with the swap in the kernel's page cache:

| Packs | Limit | Peak resident | Swap | Processor time for each scan and its plan |
|---|---|---|---|---|
| 100,000 | 256 MiB, the default | 95 MB | 0 | 0.6 s |
| 1,000,000 | 256 MiB | 297 MB | 583 MB | 10 s |
| 100,000 | 16 MB | 39 MB | 30 MB | 0.7 s |
| 1,000,000 | 16 MB | 46 MB | 745 MB | 11 s |

**A wrong guess.** The first version freed each page that it swapped out, and took 526 MB in the second row. A plan's steps run on whichever blocking thread is free, and
the allocator seems to have kept memory for each. The cache now reuses its own pages.

The old example answered the query for an epoch wrongly, so since epochs were added it had measured only first scans. It now fails unless a collection ends.

## A snapshot of 1 TB, and a store of 300 TB

On three real nodes, uploads of 30 MB and 300 MB of noise made 12 and 109 packs: 2.75 MB and about 65 records each. Pinning them again, which walks every link, took 0.02 and 0.03 s.
`examples/index_memory.rs` gives the rest, measured as above:

| | Smaller | Ten times that |
|---|---|---|
| A catalog's memory, at 100,000 packs | 768 bytes a pack | 765 |
| One of repair's searches of it | 0.04 s | 0.7 s |
| Answering one of the collector's scans, which sends 129 bytes a pack | 0.07 s | 0.9 s |
| A node's index, at 10,000 packs of 64 records | 4,204 bytes a pack | 4,122 |
| Finding those at a start, from the page cache | 0.16 s | 1.6 s |

By multiplication, for three copies. Nothing has been run at these sizes.

| | 1 TB | 300 TB |
|---|---|---|
| Packs | 364,000 | 109 million |
| The catalog, over all shards | 280 MB | 83 GB: 2.6 GB a replica with 32 shards, and 21 GB with 4 |
| Each node's index, with 1,000 nodes | 4.5 MB | 1.3 GB, and 5 s to start |
| The same with 100 nodes | 45 MB | 13 GB, 52 s to start, and 34,000 open segments |
| The collector's memory | 300 MB | 400 MB, and 80 GB of swap |
| One scan and its plan | 3 s | 19 minutes of one core, and 14 GB over the network |

A node's index is 64 bytes for each record, so 1.5 GB for each terabyte of large files that it holds, and 8 GB for each terabyte of 8 KB files.

So 1 TB fits anywhere. **At 300 TB the memory fits ordinary servers, given 32 shards, but the collector's time does not fit its period.** Collection and compaction share one lock on the cache,
so a round would take about half an hour, and far longer on a machine whose page cache cannot hold the swap. Nothing is lost by that. But space comes back after hours, recounts are as slow, and
the catalog's clock moves one period a round, so a pin for a day would last about two weeks. Setting `store.hold_ms` to an hour keeps the clock within half as much again. The default period holds up to about 5 million packs, or 14 TB.

The design that would fit, of which nothing is built:

- **Mark by shard.** A writer's packs are all in one shard, so most references stay within it. Each leader would run this same planner over its own packs, with the references from other shards as further roots. That is 35 s a round with 32 shards.
- **Keep manifests on disk.** They are nearly all of a node's index, and each is in its frame's header already. A cache of them would leave about 200 bytes a pack.
- **List the packs by holder** in each leader's memory, so that repair looks only at a lost node's. Its search takes 2.4 s of the control thread at 3.4 million packs, in pages of 2,048.

## Should a pack's life be one-way?

A collected pack can come back under its old id: from an archive, or with a holder that was away until the catalog had forgotten it. Five bugs, three of which lost data, needed such a return beside a pruned copy or
an old order. The proposal was to keep archived packs in the catalog as an evictable class, make collection final, and delete "overpruned" and all that guards it.

**It is not done, for three reasons.**

- Final means that the catalog must tell a collected pack from a new one whose only holders were cut off before they reported it. Remembering every collected id has no bound. An epoch in each manifest would do,
  but packs of formats 7 and 8 have none, and a result that only its job knows of must still be let in late. So the return would stay, for fewer packs.
- After a forced recovery, or with a shard's log from an old disk, holders' reports are how the catalog learns of live packs again. A rule that deletes what the catalog does not know would turn that into a loss.
- An archived pack would take 765 bytes on each replica. A studio's week of inner results is 50 million packs, or 38 GB, which is why they left the catalog.

Testing gives part of what it would buy: [the simulation](simulating-the-store.md) brings packs back beside pruned copies, though it found only one of three such bugs again. And all three new faults that it found
involved a pack that came back. If it goes on finding such, the first step is the epoch in new manifests.

The other half of the proposal, to stop recomputing lost packs byte for byte, is the ledger's choice and is not weighed here.

## Checked independently

Nothing was lost. Two clusters of five real nodes were written by the releases of formats 7 and 8, killed, and started on this code with `store.collector_bytes = 1` and a `store.hold_ms` of 2 s and 1 s.
Three clients put overlapping trees, ran jobs that shared and reused results, and dropped most of both, while shard 0's leader was killed six times and paused twice. All 1,513 reads of what a pin or a job still kept had the right bytes.
No cluster had more than a few hundred packs.

Format 8's reports have no epoch, so the new rule for lapsed names cannot apply to them. The test of memory keeps its sizes and its margin of 20 MB, and now also fails if no collection ends.
It sets a limit of 4 MiB, so it shows that the limit holds, and says nothing of the default one.
