# Short reads from large blobs

**Problem.** On 1,000 nodes sharing one machine, a cold release took 1.33 to 1.51x the free farm, and the processors were
full ([thousand](thousand.md)). 10 GB moved for the 2.8 GB that tasks read. A compile reads nine ranges of about 5 KB from
all over a snapshot, and each one cost:

- a call to the catalog, to learn who holds that pack;
- a call for the level-1 node, and another for the 32 KiB chunk;
- most times a TLS handshake, since packs are scattered over 48 nodes a gigabyte;
- a write to the cache, and then a read and a hash of the whole chunk.

The catalog's calls were found only by reading the code. All of an upload is in one shard, so some 85,000 of them, by estimate, went to
one thread. Nothing had counted them, and the profile was flat.

## A scale model

One eight-core virtual machine with 250 nodes, 5,000 tasks and four shards has the same work for each core:
`bench/run.py release --profile thousand --nodes 250 --tasks 5000 --background-per-s 21 --shards 4`. It took 1.49x, like the
real thing. Of 99 s of processor time in the first 14 s:

| | Seconds |
|---|---|
| Elliptic-curve arithmetic for handshakes | 13 |
| Page faults | 10 |
| Tokio, on the store's threads and the control thread | 9 |
| Writing the cache | 4.7 |
| `mprotect`, as each node's first task set up Wasmtime's pool | 3.8 |
| Guests' own code | 1.1 |

A wake-up of one of these processes costs about 150 µs, whatever it wakes for, since nothing of it is left in the
processor's caches. So the cure is fewer calls and fewer connections, not cheaper ones.

## Options

| Option | Verdict |
|---|---|
| One cache for a machine's nodes | It would only help where one machine stands in for many. Not built. |
| Relays that read for 30 nodes each | A third of the calls, on paper. But nodes would fetch what their tasks do not read. Not built. |
| Chunks of 8 KiB | Four times the metadata for every large read, and BLAKE3 needs 16 KiB for full speed. Not built. |
| The parent resolves its children's ranges | The same calls, one after another, and a kilobyte more in the ledger for each task. Not built. |
| Locate all of a blob's packs at once | For 40 GB, 2 MB to each node from one leader's thread. Not built. |
| **Excerpts, and directions from holders** | Below. |

## What was built

1. **Excerpts** (`format/range_proof.rs`, `objects/read/range_proofs.rs`). A chunk's BLAKE3 hash is already a tree over 1 KiB blocks. For
   a read of up to 32 KiB the holder sends the level-1 node, the blocks touched, and the hashes beside them, as Bao does. The
   hashing is the library's. Handles and disks are unchanged. All that waits for one holder shares a call.
2. **They go to the stripes.** About ten of those cover a gigabyte, and a node prefers one that it is connected to. Longer reads
   still go to the scattered copy, which `hot` needs.
3. **They are only a shortcut.** On any failure, or a fifth excerpt of one node, the reader uses chunks as before. So there is
   no second copy of the logic for hedging and loss.
4. **Directions** (`store/location_hints.rs`). Whoever serves a Merkle node says who holds its children. It asks the catalog
   once in 30 s, not once for each reader.
5. The top of an object is read from any of its holders, where all readers had picked the same one. Small results go to one
   partner, not eight. Wasmtime's pool is set up when the node starts.

These were measured together, not one by one.

| Cold release | Ratio | Everyday p99 | Processor time | Moved |
|---|---|---|---|---|
| The model, before | 1.49 | 11.9 s | 167 s | 2.85 GB |
| The model, after | 1.10, 1.12 | 2.0, 2.2 s | 89, 90 s | 1.25, 1.28 GB |
| 1,000 nodes on 32 cores, before | 1.33, 1.38, 1.51 | 21 to 24 s | 633 to 667 s | 10 GB |
| The same, after | 1.23, 1.19, 1.25 | 12.3, 7.7, 9.1 s | 519, 395, 395 s | 4.7 to 5.0 GB |

## What it costs

- Excerpts are kept in memory, 32 MB at most, and are not passed from reader to reader. Every node that wants a hot one asks
  a stripe's holder for it, once.
- A node that reads a little of a chunk and later all of it fetches that little twice.
- A holder hashes a chunk twice for each excerpt: once to check it, and once to cut it.

Finding where a child's inputs are is in [spawning](spawning.md).
