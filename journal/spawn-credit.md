# Credit for spawns

**This is not in the product.** It made `tiny` about 15% slower in one trial, and it has not been run on a large farm.
Its code is `journal/patches/spawn-credit.patch` in cf5d1c94, which applies to a3a9e6f9.

**Problem.** A job's window [did not bound its spawns](small-tasks.md#a-jobs-window-does-not-bound-its-spawns), so a large job could queue any number at its leader, in front of every other job's events.
The long round trips then made nodes ask for deeper queues of attempts, which delayed the others more.

**The least possible.** A leader stays busy with one round trip's spawns under way. Any more only wait.

**Built.** A job's credit on each node begins at 16 spawns. It doubles while the log answers within 10 ms of its shortest round trip, and otherwise halves. A node's queue of attempts no longer grows with a wait at the leader.
Credit that the leader grants would be exact, but needs a new message and a share for each node. It was not tried.

One run each, on a contended 32-core host. Every answer was right. The commit "Try credit for spawns by itself" has the switches.

| | Neither | Only the shallower queue | Both |
|---|---|---|---|
| `bench/scale.py cook 400`, of 200,000 tasks | 12.9 s | 12.5 s | 8.4 s |
| The p99 of small jobs beside it | 982 ms | 466 ms | 386 ms |
| A cold `release` on `box` | 34.6 s | | 34.8 s |
| Its everyday p99 | 233 ms | | 217 ms |

So spawns are not what delays everyday jobs on `box`. In an earlier trial `tiny` took 0.95 s with credit and 0.82 without, and the p99 beside a million tasks was 367 ms.
That trial allowed a round trip twice the shortest, and its test showed that 30 nodes which begin together then keep a long queue.

**Still open.** Each node has its 16 spawns however many nodes there are. This has not been run on more than 24 nodes, with slow disks, or over a slow network.
