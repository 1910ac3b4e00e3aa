# Backpressure from a shard's log

## The problem

A user has a window of events on each node, and others' commands [waited behind all of them](bugs/k26-flood-from-many-nodes.md). On a simulated disk of 10 MB a second, a small job took 0.9 s beside a flood
from 2 nodes, and 8.4 s beside one from 40. [Earlier tries](fair-shares.md#a-flood-from-many-nodes) had each node judge by its own round trips.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Divide the window by the number of nodes | One wide parent on a large farm would crawl. |
| Divide it by the number that have lately sent much | That still slows a wide parent while the log has room. |
| Credit for each user | It is exact, but needs a queue for each user in each session, and a round trip before a burst. |
| **The leader halves every window while it has a backlog** | Chosen. |

Each grant says how many times to halve. That number rises while more than 4 MiB waits to commit, and falls while less than 1 MiB does, at most twice a second. It costs one byte in a grant, and does nothing unless the log is far behind.
It need not know who floods, since a user who sends little never fills even a small window.

## Measured

In the same simulation, the slowest of eight small jobs in a row now takes 0.9 s beside a flood from 2 nodes, and 1.1 s beside one from 40.

## Still open

Nodes hear only with their next grant, so the first burst is still up to 1.3 MB from each. A flood that stops and starts could repeat that. The least window is 5 kB, which on 10,000 nodes is 50 MB. Only the first burst has a test, which is expected to fail: `the_first_burst_of_a_flood_*`.
The cost to an honest build whose log is 4 MiB behind was not measured. Its windows take up to 4 s to grow back.

## Checked independently

A job of 300 empty children ran beside each flood, on the same simulated disk.

| The flood | With backpressure | Without |
|---|---|---|
| Spawns from 20 nodes | 1.5 s | 10.4 s |
| Spawns of 60 kB from 20 nodes | 0.9 s | 0.9 s |
| Results of 15 kB on 4 nodes | 0.8 s | 6.1 s |
| Submits of 60 kB from 96 clients | 23.7 s | 3.8 s |

No window holds back a submit. So that backlog stayed, and left every parent five spawns for each round trip. Only nodes' events count as backlog now, and `a_backlog_of_submits_does_not_shrink_a_wide_parents_window` holds that.

Beside bursts of 800 spawns from each of 40 nodes, 12 s apart, the slowest of 24 small jobs took 2.0 s, against 2.2 s without.
