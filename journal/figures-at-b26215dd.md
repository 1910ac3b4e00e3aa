# b26215dd against a5f5ea1a, on one machine

**Problem.** [The last comparison](figures-at-658f6ddc.md) found the main job no faster, and small tasks perhaps slower. Where does b26215dd stand?

**The main job is still no faster, and it misses each of its targets below.** Its medians are 1 to 3% slower, which is inside a5f5ea1a's range.
`tiny` is 12 to 19% faster, and each of its runs beat every like run of a5f5ea1a. `chain` is faster in every pair, but the ranges overlap. A cold Python cook takes twice Ray's time.

## Method

A fresh virtual machine of 32 cores (AMD EPYC) and 128 GiB ran nothing else, but its host had other tenants. Each commit was built by `cargo xtask build`.
The scripts of b26215dd ran both binaries, by `--kiln`, and each command started a fresh cluster. The commits took turns, a5f5ea1a first, three times, with no warm-up.
A turn was these three commands, with the new seeds 262101 to 262103, one for each pair:

    bench/run.py release warm --seed S
    bench/run.py tiny warm chain --seed S
    bench/run.py release --profile thousand --seed S

Every command succeeded, `run.py` found every answer right, and every run is shown, in order.

**The host was not equally busy for the two.** It favoured b26215dd in the first pair, and a5f5ea1a in the other two.
The first row is the host's own count. The others are the stolen time in `/proc/stat`, to the nearest second or so.

| Seconds that the processors, all together, waited for the host's | a5f5ea1a | b26215dd |
|---|---|---|
| The whole turn | 198, 26, 11 | 19, 59, 41 |
| `release warm` | 134, 22, 3 | 18, 45, 38 |
| `tiny warm chain` | 0, 0, 0 | 0, 0, 0 |
| `release` on `thousand` | 64, 5, 8 | 1, 14, 3 |

In every pair, on both profiles, the commit that waited longer had the slower `release`. So these runs cannot tell a gain or a loss of a few percent from the host.

## `release` on `box`

| | a5f5ea1a | b26215dd | Medians, new over old | Target |
|---|---|---|---|---|
| Cold, s | 36.16, 33.14, 31.96 | 34.76, 33.24, 33.99 | 1.03 | |
| Against the free farm | 1.213, 1.150, 1.117 | 1.166, 1.154, 1.188 | | 1.07: **missed** |
| Against the bound | 1.293, 1.214, 1.185 | 1.243, 1.218, 1.260 | | |
| Everyday median, ms | 75, 50, 44 | 54, 53, 65 | 1.07 | |
| Everyday p99, ms | 294, 378, 245 | 339, 304, 253 | 1.04 | 50: **missed** |
| Processor time for a task, with its compute, ms | 41.4, 40.0, 39.5 | 41.7, 40.3, 40.2 | 1.01 | |
| Moved, GB | 2.84, 2.74, 2.69 | 2.85, 2.71, 2.68 | 0.99 | |
| Warm, s | 35.71, 32.46, 31.93 | 33.42, 33.63, 32.49 | 1.03 | |
| Against the free farm | 1.198, 1.127, 1.116 | 1.121, 1.167, 1.135 | | 1.07: **missed** |
| Against the bound | 1.277, 1.189, 1.184 | 1.195, 1.232, 1.205 | | |
| Everyday median, ms | 82, 42, 50 | 46, 52, 39 | 0.92 | |
| Everyday p99, ms | 246, 118, 141 | 130, 108, 165 | 0.92 | 50: **missed** |
| Processor time for a task, with its compute, ms | 41.1, 39.7, 40.2 | 40.7, 40.5, 39.8 | 1.01 | |
| Moved, GB | 2.08, 1.97, 1.91 | 2.08, 1.99, 1.93 | 1.01 | |

A task had 1.001 to 1.002 attempts in every run. Every median of b26215dd lies inside a5f5ea1a's range.

## `tiny` and `chain`

| | a5f5ea1a | b26215dd | Medians, new over old |
|---|---|---|---|
| `tiny` as the first job, which compiles the module, ms | 1,331, 1,249, 1,182 | 1,017, 1,011, 951 | 0.81 |
| Its processor time for a task, µs | 413, 390, 378 | 365, 379, 342 | 0.94 |
| `tiny`, warm, ms | 947, 869, 833 | 764, 815, 695 | 0.88 |
| Its processor time for a task, µs | 419, 389, 381 | 365, 400, 344 | 0.94 |
| `chain`, s | 3.62, 3.66, 3.17 | 2.92, 3.55, 2.63 | 0.81 |
| Its processor time for a step, ms | 5.52, 5.98, 5.01 | 4.80, 6.03, 4.42 | 0.87 |

All six medians lie below a5f5ea1a's range, but only the two times of `tiny` have ranges that do not overlap. The loss seen at 658f6ddc does not show here.
The size of the gain is uncertain: in the last comparison, on another virtual machine, a5f5ea1a itself took 664 to 907 ms for a warm `tiny` and 2.57 to 3.22 s for `chain`.
These runs do not say which change made the gain.

## `release` on `thousand`

| Cold | a5f5ea1a | b26215dd | Medians, new over old | Target |
|---|---|---|---|---|
| Seconds | 46.77, 36.91, 37.08 | 37.57, 44.12, 35.44 | 1.01 | |
| Against the free farm | 1.261, 0.993, 1.018 | 1.013, 1.187, 0.973 | | |
| Against the bound | 1.467, 1.165, 1.168 | 1.179, 1.393, 1.116 | | 1.10: **missed** |
| Everyday median, ms | 847, 110, 75 | 83, 121, 75 | 0.75 | |
| Everyday p99, ms | 5,820, 710, 595 | 545, 895, 449 | 0.77 | 200: **missed** |
| Processor time for a task, ms | 27.7, 21.1, 21.3 | 20.6, 21.7, 20.7 | 0.97 | 5: **missed** |
| Attempts for each task | 1.002, 1.004, 1.004 | 1.004, 1.005, 1.006 | | |
| Moved, GB | 5.20, 4.98, 4.96 | 5.14, 4.90, 4.82 | 0.98 | |

Each commit has one slow run. a5f5ea1a's came with 64 s of waiting for the host. **b26215dd's, 20% slower than its pair, came with only 14 s,** so the host may not explain it. It was not traced.
The everyday p99 and the processor time are better in two pairs and worse in one, and follow the host's waits, so no gain is shown.

## The Python cook, beside Ray

`bench/python_cook.py --cores 4 --runs 1` ran three times on b26215dd alone, before the turns above, with new textures each time and under a second of waiting for the host.
It used the compiled binary, not the wheel, and Ray 2.61. The cold cook's bytes equalled Ray's each time, and the small jobs' results were right. The script does not check the other rows' outputs.
Within a run, the time after an edit is the median of three, and the small job's is the median of six.

| | Seconds | Processor seconds | Target |
|---|---|---|---|
| The conversion alone, with nothing written | 2.13, 1.75, 2.06 | 7.6, 6.8, 7.6 | |
| Ray, cold | 4.00, 3.22, 3.30 | 15.0, 12.0, 12.4 | |
| Kiln, cold | 8.37, 6.64, 6.58 | 24.0, 20.1, 19.8 | Ray's: **missed**, at 2.0 to 2.1 times |
| After one edit | 1.38, 1.22, 1.28 | 2.1, 1.9, 2.0 | 1 s: **missed** |
| A colleague, who reused 16 of 18 tasks | 0.65, 0.63, 0.76 | 0.8, 0.8, 0.9 | |
| From an edit to a small job's result | 0.05, 0.06, 0.06 | 0.07, 0.08, 0.07 | 0.3 s: met |
| 2,000 tiny tasks | 1.48, 1.59, 2.10 | 5.2, 5.6, 7.5 | 4 ms each: met, at 2.6, 2.8 and 3.8 |
| A cluster's first job, which the cold cook leaves out | 9.11, 3.10, 3.40 | 20.5, 8.9, 9.7 | |

| Seconds of the cold cook until | Submitted | The first batch began | Half had ended | 90% | The last | Fetched |
|---|---|---|---|---|---|---|
| First run | 0.87 | 0.94 | 4.67 | 6.29 | 6.47 | 8.37 |
| Second | 0.43 | 0.50 | 3.60 | 5.07 | 5.37 | 6.64 |
| Third | 0.43 | 0.49 | 3.55 | 5.02 | 5.26 | 6.58 |

These are about [the figures of 7b64802b](python-speed.md#on-a-quiet-machine), whose medians were 6.70 s cold and 1.28 s after an edit.

## Not measured

`cold-reads`, `bench/data.py`, `bench/scaling.py`, repair, faults, a warm `thousand`, Ray on `release` and separate machines were not run.
