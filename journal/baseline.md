# The baseline

The first version that ran the release build from start to finish, with every answer right. The commit
marks it just after the fact, so the few before it can run the build too. It has no reuse and no tuning. Later versions are measured against it:

    cargo xtask build && bench/run.py release tiny chain

`bench/run.py` uses only the stable commands, so `--kiln PATH` measures any commit's binary.

## Its figures

Commit `f233a9c` on the `box` profile: 8 nodes of 3 slots on a quiet 32-core virtual machine, burning.
Seeds 1, 2 and 3, each on a fresh cluster, and every answer right.

| | Runs |
|---|---|
| `release`, cold | 34.92, 33.16, 33.19 s |
| The same, against the free farm | 1.210x, 1.136x, 1.134x |
| Everyday jobs during it, p99 over their bound | 150, 198, 205 ms |
| Bytes moved | 3.38, 3.35, 3.40 GB |
| `tiny`, after the `release` | 1.21, 0.94, 1.18 s |
| The nodes' processor time for each of its tasks | 670, 575, 670 µs |
| `chain`, a step | 3.11, 3.11, 2.79 ms |
| The nodes' processor time for each step | 4.6, 4.6, 4.2 ms |

On `thousand`, cold, it took 1.75x, 1.83x and 1.65x the free farm; see [thousand](thousand.md).

To build it on a machine whose package lists are stale, run `apt-get update` first. What came next is
in [box](box.md).
