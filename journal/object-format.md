# The object format

**Problem.** A task reads a few ranges of 5 to 150 KB from a snapshot of up to 40 GB, and must be able
to verify them without the rest. An edit must share almost everything with the original. A result of
25 to 60 KB must be fsynced on two nodes for very little processor time. And nothing may keep a record
for each chunk of the whole cluster: 40 GB is over a million of them.

## Measured beforehand

- One core: BLAKE3 4.5 GB/s, SHA-256 1.4, fastcdc with BLAKE3 1.45.
- Ten small inserts into 256 MiB changed 0.3% of it with 64 KiB chunks, and 5.3% with 1 MiB chunks.
- Durable 4 KiB objects a second: a file each, 2,400; 64 to an fsync, fjall 55,000 and a pack file 100,000.
- bao-tree verifies ranges but cannot share shifted data. iroh-blobs calls itself not production quality.
  No fsync was found in foyer, and fjall has a report of silent loss after journal corruption.

## Chosen

| | | Why |
|---|---|---|
| Chunks | FastCDC: 8 KiB, 32 KiB on average, 96 KiB at most | Each read drags in about one chunk more than it wants. `hot` makes 10,000 reads of about 76 KB. |
| Small blobs | One chunk up to 256 KiB; inline up to 4 KiB | Most outputs and source files need no cutting, no node and one fetch. |
| Nodes | 16 to 64 children, ending where a child's hash says | An insert changes only the nodes above it. A node is about 1.2 KB. |
| Folders | The same, with leaves ending where a *name's* hash says | A lookup among 50,000 names fetches under 20 KB, which a test holds it to. |
| Hashes | Keyed BLAKE3, with one key each for chunks, blob nodes and tree nodes | No object can pass for another. Every length is under a hash, and is checked against its parent's. |

Only this chunk size was run. It was picked by arithmetic, which gave 1.4 GB for `hot` at 32 KiB and
1.8 GB at 64 KiB, against a limit of 2.5 GB. The runs moved 1.37 to 1.58 GB. A test pins two handles, so
a change to the format cannot slip in.

**Links lie beside a node, outside its hash.** They say which pack each child is in. So a handle depends
on the bytes alone, and yet a reader needs only the root's pack, and the catalog only one entry for every
3 MB. The price is that a node has other links in each stored copy of an object. Nodes are therefore
cached by pack as well as by hash, or a cached one could lead into packs that have been collected.

**On disk,** packs are appended to 256 MiB segments by one thread, with one fsync for all that waits.
Each starts on a 4 KiB block, so a write never touches confirmed data, a scan finds its footing after
damage, and deleting is punching a hole, with no compaction. That wastes 2 KB a pack on average. There is
no index on disk: a node reads the headers when it starts.

**Finding what the cluster has.** An index of whole 1 MB nodes would resend about an eighth of a tree in
which 1% of 80 KB files had changed (worked out, not run). An index of every chunk is too large for a
Raft log. So the catalog keeps 8 bytes of four chunks of each pack, its *hooks*. An upload asks about all
its chunks, and one hit gets it that pack's whole manifest from a holder. Resuming is the same thing.

## Figures

`bench/data.py FIGURE --nodes 8 --scale S`, on one shared 32-core machine whose load was 70 to 130, so the
speeds say little. Three copies of a tenth of the snapshot did not fit in the disk space at hand.

| Figure | Size | Sent again after the edit | Peak memory: client, node | Put, MB/s |
|---|---|---|---|---|
| `blob`, scale 0.06 | 2.4 GB | | 274 MB, 93 MB | 100 |
| `tree --files 500000`, 0.06; 1% of files replaced | 2.4 GB | 2.01% | 285 MB, 98 MB | 76 |
| `pack`, 0.1; ten inserts | 0.8 GB | 0.08%, 0.10% | 283 MB, 81 MB | 394, 191 |

The tree's files average 4.8 KB, and its leaves are always sent again, which is half of that 2%.

`file` at 0.1 times `kiln put` of a real file just after writing it three times over with fsync. In MB/s, put
against disk: 416 and 368, 263 and 154, 127 and 281, 212 and 211, 193 and 275, 420 and 287. Five of the six
reach 70% of the disk, one only just, but others were using that disk. With the nodes' folders in memory it
made 400 MB/s under the same load, so 500 has not been seen. One thread reads and cuts, which is the first
thing to suspect on a quiet machine.

## Profiling a put

`perf record` of an unoptimised build on a crowded machine put the client's two serial stages, cutting and packing,
at about 2 s a gigabyte, much of it in copying and page faults. So files are now read straight into blocks that are
used again, a pack's memory is not grown, files are opened on a thread of their own, 64 MiB are on their way instead
of 48, and a node starts each pack on its way to the disk before the fsync.

**That was a wrong guess.** On a quiet machine `file` went from 434, 594 and 516 MB/s to 541, 636 and 554, and
`folder` from 547, 615 and 537 to 534, 554 and 526. Neither is more than noise. The client took 5 to 6 s of processor
time in both, and about 55 MB more memory. The later commit also has a node check the object before it is named, and
none of these changes was measured alone. The early start on the way to the disk needed `unsafe`, so it was taken out
again (it is in `87911c9`). The commands are in [performance](../docs/performance.md).

The likelier limit is the stripes. A node gets 128 MiB in a row over one connection, and one task decrypts and copies
all of it. A second profile had nodes' bulk threads at about 2 s a gigabyte. If one node takes `r`, a window of `W`
should give about `r * (1 + W / 128 MiB)`, so 9% more for 64 MiB than for 48; the medians differed by 7%. Not yet
tried: a window of 128 MiB, with packs encoded only when their connection has room, or two connections to a node.

## What went wrong

- The first client gave each upload its own 24 packs in flight and 8 MiB batches, and peaked at 318 to
  358 MB. A replay runs six uploads at once. They then shared 48 MiB, and batches are 4 MiB.
- An upload of many small objects, one `put` each, is slow: each takes several commits. One tree is better.
