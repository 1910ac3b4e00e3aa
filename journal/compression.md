# Compression

Holders compress their own copies (`disk/stored.rs`). [The last section](#as-built) has that design. The ones before it are of an earlier one, in which the writer compressed, and which was never merged.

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

## As built

The codec, the sample and the marked second form are as above. What changed is who compresses.

| | The writer | **Each holder** |
|---|---|---|
| Processor time | Once | Two or three times: 0.8 ms for an object file of 150 KB |
| Uploads and copies, on the wire | Smaller | Plain |
| A node expands frames that a user made | Yes. A few kilobytes could ask for 9 MB, and the decoder is C. | Never |
| What changes | Every path by which a pack is written | A frame's header, and one line of a fetch |

A holder sends chunks as it stores them. Caches keep them plain, so a build's repeated reads pay nothing, but a reader that passes a chunk on sends it plain.
A frame's header has each record's stored length after the manifest. A pack with nothing to compress has none, and is byte for byte what earlier formats wrote. Old packs stay plain until they are repaired or pruned.

`bench/data.py real --nodes 6 --source FOLDER`, one run each, with every file compared afterwards:

| As a share of the files' size | Stored, before | After | Moved to each reader of their archive, before | After |
|---|---|---|---|---|
| System headers, 115 MB, of which many are equal | 0.60 | **0.16** | 0.92 | 0.60 |
| Optimised Rust objects, 32 MB | 1.00 | **0.26** | 1.00 | 0.65 |
| Kiln's `crates/` and `sdk/`, 16 MB with their binary recordings | 1.01 | **0.61** | 1.00 | 0.76 |

Six cluster tests failed at first, because they tell where data is, or fill a disk, with bytes that repeat. Tests that set a disk's size or the collector's period now run with `store.compress = false`.
Quotas still count plain bytes, and so does the archive. The store's simulation has only random data. **Not measured:** what expanding costs a real build.
