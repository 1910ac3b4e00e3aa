# What a compile's file calls cost

**Problem.** A cold `sources` took 1.7 to 1.8 times the free farm, where 1.35 is the target. That allows about 10 ms a task beyond
its 30 ms of compute. An average compile there makes 1,674 lookups, and reads 232 files of 3.6 MB in all.

## The profile

`perf` on three nodes of a busy Intel machine, over `sources --tasks 4000` with `--compute sleep`, so that only overhead is seen.

| In the guest's thread, ms a task | At `7fb9db6` | At `edbb795` |
|---|---|---|
| The guest's own code, of which BLAKE3 is about 3.5 | 4.5 | 4.5 |
| Reading chunks from the page cache, and verifying them | 1.6 | 0.1 |
| All the rest of the host | 4.2 | 2.8 |

- **Each read of a header read and hashed its chunk again.** Chunks that are read four times in a short while now stay in memory, up to 64 MiB
  a node (`objects/read/hot.rs`). A cache that took every chunk would fill on each of 1,000 nodes, with bytes that are read once. Two reads
  are not enough either, since a reader that streams touches the chunk at each boundary twice. A tool that reads 4 KiB at a time gains too.
- **Each host call read the clock four times,** for the lease and for the limit on time, on its way in and out. The way out is now checked only if the
  call waited, and the limit on time only after a wait and at epochs.
- **A lookup made a large future,** with the timers for lost data and full disks, even when the folder was in memory. It now looks there first.
- **Each row of the table of objects had a B-tree of its children.** One hash table now indexes all rows, and names are sorted once, for the record.

`bench/speed.py lookups` went from 3.5, 2.7 and 3.0 µs for a first lookup to 1.4, 1.4 and 1.6, on the same busy machine. The target is 1.

## Wrong guesses

- That the guest's hashing lacked SIMD. It has it, and runs at about 1 GB/s. WebAssembly's vectors are a quarter as wide as the machine's, and the
  last 4 KiB of each small file cannot use their lanes.
- That the recorder was the cost. It was about an eighth of the host's share.

## Left

The workload has each task hash all that it reads, and the free farm charges nothing for that. A host call that gave a file's hash would remove a third
of the overhead, but only from this replay, so it was not built. No other function has over 0.4 ms a task: the largest is the copy into the guest.
Encoding a record and folding it into its parent's take about 1.5 ms more, outside the slot but on the same processors.
