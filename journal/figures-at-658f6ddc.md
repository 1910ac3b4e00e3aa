# 658f6ddc against a5f5ea1a, on one machine

**Problem.** Most changes between these commits were measured one at a time, on a busy machine. What do they gain and cost together?

**The main job is no faster, and no gain shows in the everyday p99.** `tiny` and `chain` may be 12 to 15% slower. Real sources take 27% of the room that they did,
and moving a gigabyte takes 5% less processor time. Only those gains in data lie outside a5f5ea1a's range.

## Method

A fresh virtual machine of 32 cores (AMD EPYC) and 128 GiB ran nothing else, but its host had other tenants. Each commit was built by `cargo xtask build`.
The scripts of 658f6ddc ran both binaries, by `--kiln`, and each command started a fresh cluster. The commits took turns, a5f5ea1a first, three times, with no warm-up.
A turn was these three commands, with the new seeds 658101 to 658103, one for each pair:

    bench/run.py release warm --seed S
    bench/run.py tiny warm chain --seed S
    bench/run.py release --profile thousand --seed S

Every command succeeded, `run.py` found every answer right, and every run is shown, in order.

**The host was not equally busy for the two.** In a5f5ea1a's turns the processors, all together, waited 3, 2 and 53 s for the host's. In 658f6ddc's they waited 31, 45 and 50 s,
and the last of those includes the two minutes of the last section. a5f5ea1a's own third turn was 8% slower than its second on a cold `release`, and 24% on `chain`.
So these runs cannot tell a loss of that size from the host, and they could hide a gain of that size.

## `release` on `box`

| | a5f5ea1a | 658f6ddc | Medians, new over old | Target |
|---|---|---|---|---|
| Cold, s | 31.99, 31.51, 34.00 | 33.55, 32.01, 33.31 | 1.04 | |
| Against the free farm | 1.112, 1.103, 1.159 | 1.166, 1.120, 1.136 | | 1.07: **missed** |
| Against the bound | 1.182, 1.167, 1.229 | 1.239, 1.186, 1.204 | | |
| Everyday median, ms | 45, 43, 64 | 55, 43, 45 | 1.01 | |
| Everyday p99, ms | 113, 240, 307 | 159, 284, 214 | 0.89 | 50: **missed** |
| Processor time for a task, with its compute, ms | 39.7, 39.4, 40.8 | 40.5, 39.7, 40.7 | 1.02 | |
| Moved, GB | 2.67, 2.69, 2.77 | 2.69, 2.71, 2.78 | 1.01 | |
| Warm, s | 31.69, 31.46, 33.28 | 32.17, 31.72, 33.71 | 1.02 | |
| Against the free farm | 1.101, 1.101, 1.135 | 1.118, 1.110, 1.150 | | 1.07: **missed** |
| Against the bound | 1.171, 1.166, 1.203 | 1.188, 1.175, 1.218 | | |
| Everyday median, ms | 40, 42, 43 | 41, 41, 51 | 0.98 | |
| Everyday p99, ms | 243, 113, 141 | 118, 134, 125 | 0.88 | 50: **missed** |
| Processor time for a task, with its compute, ms | 39.5, 39.4, 40.4 | 39.4, 39.1, 40.6 | 1.00 | |
| Moved, GB | 1.93, 1.93, 2.02 | 1.95, 1.93, 2.01 | 1.01 | |

A task had 1.001 to 1.002 attempts in every run. The warm build is about 1% slower in every pair.

## `tiny` and `chain`

| | a5f5ea1a | 658f6ddc | Medians, new over old |
|---|---|---|---|
| `tiny` as the first job, which compiles the module, ms | 960, 1,003, 1,257 | 1,133, 1,029, 1,124 | 1.12 |
| Its processor time for a task, µs | 342, 347, 399 | 423, 374, 419 | 1.21 |
| `tiny`, warm, ms | 664, 716, 907 | 821, 724, 952 | 1.15 |
| Its processor time for a task, µs | 332, 347, 398 | 414, 368, 437 | 1.19 |
| `chain`, s | 2.57, 2.60, 3.22 | 2.96, 2.87, 2.93 | 1.13 |
| Its processor time for a step, ms | 4.01, 4.22, 5.02 | 4.73, 4.85, 4.77 | 1.13 |

`tiny` takes 5 to 25% more processor time in every pair, and both of those medians lie above a5f5ea1a's range. That is probably a real cost, but it was not traced.
`chain` is slower in the two pairs whose host favoured a5f5ea1a, and faster in the third.

## `release` on `thousand`

| Cold | a5f5ea1a | 658f6ddc | Medians, new over old | Target |
|---|---|---|---|---|
| Seconds | 39.32, 38.34, 37.71 | 37.55, 38.73, 38.12 | 0.99 | |
| Against the free farm | 1.089, 1.051, 1.031 | 1.040, 1.062, 1.043 | | |
| Against the bound | 1.249, 1.182, 1.168 | 1.193, 1.194, 1.180 | | 1.10: **missed** |
| Everyday median, ms | 323, 61, 74 | 117, 162, 78 | 1.59 | |
| Everyday p99, ms | 2,098, 276, 454 | 1,406, 3,076, 601 | 3.1 | 200: **missed** |
| Processor time for a task, ms | 22.8, 19.6, 21.0 | 21.3, 21.8, 20.9 | 1.01 | 5: **missed** |
| Attempts for each task | 1.002, 1.004, 1.004 | 1.006, 1.005, 1.004 | | |
| Moved, GB | 4.97, 4.87, 5.15 | 4.88, 4.94, 5.09 | 0.99 | |

The everyday p99 is worse in two pairs of three, and 658f6ddc has the worst run. Each commit's own runs differ fivefold or more, so three do not settle it. It was not traced.

## A first wave, and data

Each command ran three times on each commit, in turn, after the runs above. The first two had the seeds 658201 to 658203.

    bench/together.py cold-reads --tasks 480 --seed S > cold-reads.json
    bench/run.py tiny cold-reads.json --tasks 3000 --nodes 40 --slots 8 --compute sleep --cpus 0-7 --seed S
    bench/data.py cost --nodes 8 --scale 0.05 --seed S
    bench/data.py real --nodes 6 --source /usr/include

`real` compares every file with its source. `cost` has no check but Kiln's own, of each read's hash.

| | a5f5ea1a | 658f6ddc | Medians, new over old | Target |
|---|---|---|---|---|
| `cold-reads`: everyday p99, ms | 769, 312, 470 | 782, 173, 583 | 1.24 | |
| `cost`: the nodes' processor time to move a gigabyte, s | 5.03, 4.94, 5.13 | 4.65, 4.76, 4.86 | 0.95 | 2: **missed** |
| To put one, s | 8.88, 8.56, 8.58 | 8.48, 8.61, 8.88 | 1.00 | |
| `real`, 114 MB of headers: bytes stored, as a share of theirs | 0.600, 0.600, 0.600 | 0.161, 0.161, 0.161 | 0.27 | 0.40: met |
| Bytes sent, as a share of their archive's | 0.920, 0.920, 0.925 | 0.639, 0.639, 0.639 | 0.69 | |

**The gain that [express work](express.md) showed on a busy machine did not repeat.** `cold-reads` is better in one pair, level in one and worse in one. That gain was against ab9847f9, and on six cores.

## Not measured

There was no time for `bench/scaling.py` or for repair. Ray, a warm `thousand` and separate machines were not run.
