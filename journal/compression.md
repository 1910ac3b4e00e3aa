# Compression

**This is not in the product.** It needs a new disk format, and it has not been checked independently.
Its code is `journal/patches/compression.patch` in cf5d1c94, which applies to 617d55c0.

**Problem.** Sources and object files were sent and stored at their full size, three times over. The target is half or less, with data that does not compress costing next to nothing.

**The limit.** A link of 1 Gbit/s takes 8 s for a gigabyte, so saving two thirds saves 5 s on each hop. That is worth up to a few seconds of one core if it is paid once, and not if it is paid on each hop.
At 10 Gbit/s a hop saves 0.5 s, and a reader pays about 1.

## The codec

Each chunk by itself, as Kiln cuts them: a whole file up to 256 KiB, and otherwise 32 KiB. These are the C libraries, called from Python on one core of a busy machine.
Each cell is the share of the size that is left, and then the seconds to compress and to expand a gigabyte.

| | System headers, 114 MB | Kiln's sources, 6 MB | Optimised objects, 85 MB | Objects with line tables, 77 MB | Random |
|---|---|---|---|---|---|
| LZ4 | 0.35; 2.1; 0.3 | **0.55**; 2.2; 0.4 | **0.51**; 1.5; 0.4 | 0.30; 1.1; 0.3 | 0.28 s |
| Zstandard -1 | 0.29; 3.1; 0.7 | 0.48; 3.4; 0.9 | 0.43; 2.1; 0.9 | 0.23; 1.5; 0.6 | 0.28 s |
| **Zstandard 1** | 0.25; 2.7; 0.9 | 0.39; 4.0; 1.5 | 0.39; 2.5; 1.1 | 0.20; 1.8; 0.8 | 0.64 s |
| Zstandard 3 | 0.24; 3.7; 1.0 | 0.37; 5.5; 1.7 | 0.38; 3.3; 1.1 | 0.20; 2.3; 0.8 | 0.65 s |

LZ4 misses the target on two of four. Level 3 gains a hundredth for a third more time. Even 0.64 s is too much for what cannot shrink, so a writer first counts equal bytes in a sample of 256,
and does not try a chunk that looks random. That passes over random bytes that repeat within a chunk.

## Where

| Option | |
|---|---|
| In the connection | Every hop pays again, and disks gain nothing. |
| In the pack's format, with stored lengths in the manifest | A recomputation must give the same digest, which would then depend on the library's version. Earlier nodes could not read such a pack. |
| Whole packs, or a dictionary for each | Better for small files, but a read of one chunk would need more than that chunk. Not measured. |
| **A second form of each chunk, which nothing that is hashed knows of** | The writer compresses once. Holders, caches and the readers who pass a chunk on keep it as it came. |

The compressed form starts with half of the chunk's hash, which no plain record can. So the cache and the replies needed no flag. A frame with nothing compressed is byte for byte what format 9 wrote.

## Measured

`bench/data.py real` under `LAN_NODES=6 LAN_RATE=100mbit bench/slow-lan.sh`, with release builds on a machine whose load was about 100. The plain one ran twice, and the other once.

| | Objects, plain | Compressed | Headers, plain | Compressed |
|---|---|---|---|---|
| Stored, as a share of the files | 0.99 | **0.39** | 0.60, since many are equal | **0.16** |
| Sent between nodes, of one archive of them | 1.07, 1.09 | **0.34** | 0.97, 0.98 | **0.19** |
| `kiln put`, s | 7.8, 7.4 | 3.5 | 6.4, 6.3 | 2.5 |
| Its processor time, s | 0.78, 0.65 | 0.99 | 1.05, 0.74 | 0.98 |
| `kiln get`, s | 4.8, 3.9 | 2.9 | 7.8, 9.4 | 6.2 |
| Every node reads the archive, s | 7.5, 7.1 | 5.0 | 9.0, 10.2 | 3.4 |

**Not measured:** what the sample costs on random data, and what expanding costs a build on fast links, where every read from a node's own cache pays it. `store.compress = false` is for a farm that is short of processors.
Repair and pruning compress a pack again. Quotas still count plain bytes. A draining node hands its archive over plain.

Tests that tell where data is by how far a disk grows, and whose data is repetitive, now run with `store.compress = false`. Half of the files in the store's simulation now compress.

## A cheaper check of links

In a profile of the nodes, the largest cost was a holder encoding and hashing a whole manifest for each call of 256 links. It now keeps the digest, and a large walk asks the catalog once for 65,536 links and not for 4,096.

| `bench/data.py reput --nodes 4 --files 15000` | `find`, s | A put after one edit, s | Its memory, MB | A rebuild that reads none of it, s |
|---|---|---|---|---|
| Format 9 | 0.04 to 0.07 | 0.16 to 0.27 | 34 | 0.08 to 0.14 |
| With listings | 0.06 | 0.11 to 0.14 | 30 | 0.07 to 0.11 |
| With the cheaper check too, and compression | 0.05 to 0.06 | 0.09 to 0.10 | 30 | 0.06 to 0.11 |

That is far too few files to judge the target by, and too few for a large walk. No larger size has been run since these changes.

## Moving a gigabyte

**The limit** is about 2 s: two hashes and two passes of encryption at 0.25 s each, and five copies. In a profile of format 9, in which six nodes moved 315 MB, hashing took 18%, copying 14% and encryption 5%.
The rest was spread thin, much of it in the kernel's wake-ups and page faults. Nothing has been tried.

## Repair

**The limit** is the links of the nodes that share stripes with the lost ones, and not the whole farm's. A shard made eight copies at a time, and all of an upload is in one shard. It now makes one for each node, up to 256,
and at most eight from one holder. **The gain has not been measured.** Before it, 36 nodes of 20 Mbit/s made 18 MB of copies at 13 MB/s, which is too little data to show either limit.
