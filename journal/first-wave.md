# Three ways to keep a release's first wave out of everyday jobs' way

**None of these is in the product.** Commit 65dbcd18 has them behind switches, with the script that timed them. The next commit removes it. [Express threads](express.md) came after these.

**Problem.** A release spawns, looks up and starts thousands of tasks in its first second. Fair shares govern only slots, so everyday jobs' commits, lookups and fetches queue behind those.

| Design | What it does |
|---|---|
| Pacing | While a job of many parents has four times as many waiting tasks as the farm has slots, and a second's supply, its parents spawn 1,000 children a second on each node. They pause before the lookup, and without a slot. |
| A window of spawns | A leader has at most 1,024 spawns from large frames on their way through its log. |
| A limit on preparing | A node fetches the inputs of only two of a large job's attempts at a time. |

The workload is `bench/together.py first-wave`, cold, on a quiet 32-core machine, three times each in turn. Every answer was right.

| Everyday p99 over the bound, ms | Runs | The release, s |
|---|---|---|
| **Eight nodes of three slots, 10,000 tasks:** 5f83415f | 377, 228, 356 | 17.5, 16.9, 17.4 |
| With the window | 243, 264, 289 | 17.1, 17.1, 17.3 |
| With the window and pacing | 352, 282, 266 | 17.6, 17.0, 17.8 |
| **250 nodes of six slots, 6,000 tasks:** 5f83415f | 309, 242, 311 | 15.1, 14.7, 14.8 |
| With pacing | 281, 186, 244 | 14.9, 14.8, 14.9 |
| With pacing and the window | 280, 275, 279 | 14.9, 14.7, 15.0 |
| With all three | 321, 260, 236 | 15.0, 14.9, 14.8 |

**No design gained more than the runs differ.** The window also failed an existing test: under a flood of spawns from many nodes a small job took 7.6 s, where 5 are allowed. A session's events are
in order, so the likely cause is that the job's own waited behind a flood's frame. That was not traced.

## Wrong guesses

- **Commits are not what the slowest jobs wait for on 250 nodes.** `kiln why` now times them: they were 6 to 27 ms of 186 to 333, and fetching was 111 to 268. Rank must reach the holders and proxies that serve
  fetches. Limiting each reader does not help, since all nodes still ask at once.
- **An earlier trial of pacing gave 50 ms in place of 150,** with sleeping tasks and the usual number of everyday jobs. These runs had three times as many jobs, which burned, on a cluster that had yet to compile
  the module. So that wait may hide a gain. Pacing should be timed warm before it is given up.
- Letting pack reports wait for another commit was not built. A node has one report in flight for each shard, and a job's result waits for one, so a delayed report would delay small jobs.
