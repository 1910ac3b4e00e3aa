# Small jobs' data has threads and connections of its own

**Problem.** During a release, the slowest everyday jobs wait on fetches. On 1,020 nodes of 60 machines, at ab9847f9, their p99 was 2.2 s over the bound. Of that, 1.46 s was fetching, 0.29 storing and 0.13 commits.
The workers were 35% idle and sent a seventh of what their links allow, so the cause was queues and not capacity.

One fetch can wait behind a large job's in eight places: the reader's limit on batches, a fetch of the same record that is under way, the proxy's fetch of it, an earlier reader that it is referred to,
the connection's outbox, the line of handshakes, each node's runtime, and each kernel's queue of threads.

## Options

| Option | |
|---|---|
| Pace the large job, or limit its preparing | [No gain](first-wave.md): all nodes still ask at once. |
| Send a rank with each request, and sort each queue | Tokio's queues and TCP's cannot be sorted, and every function on the way needs the rank. Not built. |
| **A second runtime, with its own connections, whose work waits for nothing else** | Built (291942ed). The current runtime is the rank, so a proxy's onward calls keep it too. |
| That, with a scheduling slice of 0.5 ms and preemption on waking | Slower in both runs, though the machine was too busy to tell. Not kept. |

A job is *small* if it has at most 32 tasks running or waiting, and its user is modest or wants no more than that. An attempt's *pass* lasts for 64 MiB or 32 children, since one task can read a terabyte.
A leader's search for up to eight reusable results is express too. So are the inputs of a large job's critical tasks, one at a time on a node: in a job of equal tasks, all are critical.

An express reader does not join an ordinary fetch of the same record, so some bytes move twice. In the runs below, the bytes moved were within 4% either way.

## Evidence

The tests in `crates/store/tests/store/express.rs` block every store's ordinary work, at eight points of a read of the same bytes. An express read and an express write still end.
A test in `crates/net/tests/net.rs` does the same for a dial, a handshake and a call.

**There is no clean timing.** These are of `bench/together.py cold-reads --tasks 480`, on 40 nodes and six cores that other programs also used, with one binary. Both sides gave the same digests.

| The five slowest small jobs' mean, ms | The machine's load | Over the bound | Fetching | The guest, beyond its compute | Storing |
|---|---|---|---|---|---|
| Without | 62 | 1,207 | 683 | 332 | 58 |
| With | 76 | **1,401** | 321 | 757 | 61 |
| Without | 118 | 2,878 | 2,078 | 373 | 155 |
| With | 132 | 894 | 217 | 399 | 97 |

Fetching fell in both pairs, and the total in one. **Where cores are short, the wait moves to the guest's thread,** which has the same priority for every job.
With a machine for each node, guests are no more than cores. The gain for critical tasks was not measured.

Later, whole builds ran the same workload in turn on eight shared cores, at a load of about 80, with every answer checked. They differ in other changes too.

| | Everyday p99 over the bound, ms | The large job, s |
|---|---|---|
| ab9847f9 | 1,350, 240, 805 | 8.7, 11.1, 12.1 |
| About a582d305 | 233, 157, 245 | 12.1, 11.1, 10.8 |

## What has no rank

- Commits. They were 7 to 28 ms here, and [a window of spawns](first-wave.md) gained nothing.
- Guests' threads, a disk's group commit, and the reuse store's database.
- Calls that go through a relay, which share its one bulk trunk.
- Native commands, whose threads and processes would inherit the priority.

A cold task of the full-size release also dials about seven holders (reasoned), and a rank does not change that. Sending all reads through a few fixed peers would end those dials, but move each byte twice.
A reader gives up on its proxy after a second, and then dials holders itself. That probably adds to an overload, and was left as it is, since it also bounds the wait for a paused proxy.
