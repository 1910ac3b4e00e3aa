# A farm that begins small

**Problem.** A farm of three machines got two shards, and could never have more. 10,000 nodes of six slots end about 23,000 tasks a second, and a leader keeps up with about 4,000
small ones. So that farm would have had to be made again, at a third of that size.

## Options

| Option | |
|---|---|
| Split each shard in two | Not built. The count decides where jobs, job keys, packs, pins, claims and reusable results are. Every client and node would have to change it at one moment, and a collector with the old count deletes live data. |
| Add shards that hold only jobs with no key, whose ids name their shard | Not built. Old ids and keys would stay where they are. But the collector must still know of every shard before that takes a job, and so must revocation, draining and quotas. The catalog would not grow. |
| Begin with 16, and use few until the farm is large | Not built. A key's shard cannot change, so all would need sessions anyway. |
| **Begin with eight** | Chosen. It adds no state and no message. |

A local cluster cannot outgrow its machine, and still gets two. **A farm that was made with two keeps two.**

## What eight cost

These are three nodes of four slots, with 91f6ce3's release build. Both clusters ran at the same time, once, on a busy machine. Every answer was right.

| | Two shards | Eight |
|---|---|---|
| An idle node, % of a core (`bench/idle.py`) | 0.9 to 1.7 | 2.0 to 2.3 |
| Its own memory, MB; its descriptors | 6; 55 | 9; 93 |
| Processor time for a task of `tiny`, µs | 255, 252 | 260, 266 |
| For a step of `chain`, ms | 5.7 | 5.7 |
| For a task of small jobs, at 300 a second, ms | 4.7 | 5.5 |
| Those jobs' median; p99, ms | 31; 95 | 33; 121 |

The one large cost is disk. A node keeps room for a snapshot of each of its replicas, so while three machines hold all eight shards, each has a third of the room that it would have had.
So the first version, which gave every farm eight, was too much for small disks. A farm whose nodes have under 20 GiB now gets two, and `plan` says so. `kiln ninja` was not timed.

## Growing

Three machines would end up leading all eight shards, each on one thread. Draining them moves the replicas. That was tried on 43 processes: 40 nodes were added to a farm of three,
and `kiln cluster drain a b c` took 30 s. Half a minute later seven nodes led the eight shards, and an object from before was still read.
Moving replicas unasked was not built, since an operator may have chosen those machines.

## Checked independently

A new fourth node had been seen to lead seven of eight shards. At f1f9ceeb, joining alone gave it two, within 30 s.
Restarting the other three in turn gave it six, which probably explains that. Each node led two again 50 s later, with no command given.
