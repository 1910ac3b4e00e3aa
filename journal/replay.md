# The replay

**Problem.** Every figure about Kiln comes from `kiln bench replay`, so it must replay any valid
workload, add little of its own, and give the runtime no help that a real build would not.
The figures here are from a 32-core machine that was busy with other work (load 50 to 85). They
show that things finish, not how fast.

## A task's arguments

Reuse needs a spec that depends on the task alone. These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The file as one blob, and a path into it | Any edit changes every spec, so `rebuild` reuses nothing. |
| The task's JSON as its argument | Each level parses all that is below it, and a root holds megabytes. |
| Each large task a tree of its description and its inputs | Trees would have to be stored children first, and each input costs a lookup. |
| **A plan, and a list of the blobs that its subtree reads** | Chosen. |

A plan names blobs by their place in its own list. A child's plan is opaque bytes in its parent's, with
a map from its places to the parent's. The driver encodes each task as the parser leaves it, so it
never holds a deep structure. Three limits keep arguments under 64 KiB, and a test checks their sum:

- The first 64 reads stay where the parent can see them, and become the spawn's hints. A task fetches
  any others 32 ahead. One that reads nothing itself gets an empty hint, or its handles would be the hint.
- Children and later reads go by handle above 46 KiB, and also at every 64th level. Without that, each
  level of a deep chain would copy up to 46 KiB of the levels below it into the ledger.
- More than 256 blobs travel in a tree.

A stage wider than the limit of 250,000 live children spawns the rest as the first are joined.

## Ingest

Bases and edits are flattened into runs of one stream each, so any range can be made alone. Four threads
make each object's blocks ahead of the store, and six objects go at once. Edited objects go after the
others, to find their chunks stored. The handle of a large object is noted in the user's cache folder, so a
warm run asks for it and generates nothing.

`--ingest-part` needs nothing from the store: a slice is put as a blob of its own, and content-defined
chunks let the whole object find it later. One machine still generates and hashes everything once.

## Counters

A node's counters die with it. Asking only at the start and the end would drop all that a killed node did,
and go negative for a restarted one. So the driver asks all through the run, with a 2 s timeout, and takes
a counter that has fallen for a restart.

## What was run

All through `bench/run.py`, with a release build, and all passed `check.py`.

| Workload | Cluster | Result |
|---|---|---|
| `odd.py wide 260000` | 4 x 3 | 29.9 s |
| `odd.py staged 1500` | 3 x 2 | 12.7 s |
| `odd.py deep 1500` | 3 x 2 | 18.1 s, 1,985 attempts: waiting parents were dropped and restarted |
| `odd.py scattered 1500` | 3 x 2 | 2.8 s, after 9.6 s of ingest for 1,500 small objects |
| One 600 MB output, read by its parent; guests may use 512 MiB | 4 x 3 | 6.1 s |
| 20,000 one-task jobs at 2,000 a second | 4 x 3 | sent late by 1.0 ms (median), 11 ms (p99), 25 ms (worst) |

## Known limits

- A connection carries 16,384 calls, and each live job has a join waiting. With more live jobs than that
  on one leader, submits waited for joins' polls to end. [Joins now take turns](bugs/k21-submits-wait-behind-joins.md), which counts in `latency_ms`.
- The first job on a fresh cluster pays for compiling the module, since nothing may run before the clock.
  Ray's workers are started before its clock, which favours Ray on a cold `tiny` or `chain`.
- Ray's processor time is left out. Summing over its processes gave 0 s for a `chain` of 4.6 s, probably
  because idle workers exit and take their counts with them.
