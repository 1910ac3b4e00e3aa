# Timings of format 9

Native commands, `kiln ninja` and offers were built on a machine too busy to time them. These runs each had a virtual machine of 32 cores (AMD EPYC) and 128 GiB
that ran nothing else, and release builds. Its host had other tenants, though. "Host wait" is how long its processors, all together, waited for the host's. Every run is shown.

## `kiln ninja` on LLVM

At 3ab8cd1, on three nodes, with Debian's LLVM 16 sources and gcc. The script took 603 s, with 275 s of host wait. An earlier try was stopped at 480 s, which was too little.

    bench/ninja_project.py --ccache --edit llvm/lib/Support/Path.cpp --target llvm-as --configure \
        'cmake -G Ninja -S llvm -B "$BUILD" -DCMAKE_BUILD_TYPE=Release -DLLVM_INCLUDE_TESTS=OFF -DLLVM_INCLUDE_BENCHMARKS=OFF'

| Seconds | Kiln | Ninja | Target | By medians |
|---|---|---|---|---|
| Cold, one run | 140.0 | 109.2; 124.8 with an empty ccache | 1.10x | **1.28x** |
| Its processor time | 3,640 | 2,702; 3,217 | | 1.35x |
| Nothing changed | 0.10, 0.13, 0.11 | 0.12, 0.10, 0.10 | 0.3 s more | 0.01 s more |
| One source edited | 5.67, 5.72, 6.12 | 4.85, 5.21, 5.74 | 1 s more | 0.5 s more |
| An empty build folder | 2.16, 2.31, 2.05 | 14.8, 13.3, 12.3 with a full ccache | 0.5x | 0.16x |

None of the 1,696 hashes of outputs, taken after the cold build and after the edits, differed. The first capture, which the cold time leaves out, took 11.7 s.

### Where a cold build's time goes

`perf record -a -F 199 -- kiln ninja -C BUILD llvm-tblgen`, on three new nodes after a capture, took 36.2 s. The job took 32.2 of them, 31.9 of its critical path was compute, and it held 27.1 of 33 slots.

| Threads | Share of all samples | Largest symbols |
|---|---|---|
| `cc1plus` | 68.8% | |
| Idle | 24.9% | |
| `kiln-views` | 1.2% | The kernel's spin locks, 0.5% |
| `bulk` | 1.1% | BLAKE3, 0.12%; AES-GCM, 0.08% |
| `kiln`; `tokio-rt-worker`; `exe` | 0.7%; 0.7%; 0.5% | |
| `cc1`, `as` and `c++` | 1.1% | |
| `kiln-commit` and `ledger-disk` | 0.2% | |
| The kernel's expedited RCU | 0.2% | |

Over all threads, the largest symbols after idling were `clear_page_erms` (3.0%), `_raw_spin_unlock_irqrestore` (2.1%) and gcc's `push_to_top_level` (2.0%).

**The bottleneck is not found.** Kiln's own threads take about 6% of what the tools take, which is far from the 35% above. If `llvm-as` is like this build, the rest is
either inside the compiler's process or the host's noise. Plain Ninja was not profiled, and that is the next thing to do.

## Native commands

At 3ab8cd1, on four nodes, with a capture of the machine (5.8 GB) as the image. **The host was noisy**: 990 s of wait in 321 s, and one plain compile took from 1.5 to 3.5 s.
`hyperfine -N` timed `kiln exec --no-cache --label L --image IMAGE`, always on one node, and then the plain tool. A task's own time is from `kiln why`, for one run unless a range is given.
Processor time is the whole machine's, the client's included; the idle cluster adds 40 ms a second.

| Milliseconds: median (range) | Runs | Plain | All of `kiln exec` | The task; its compute | Mean processor time: plain; Kiln |
|---|---|---|---|---|---|
| `/bin/true` | 50 | 0.7 | 48.5 (39 to 57) | 17.4 to 19.9; 10.2 to 12.8, in five more runs | 1; 75 |
| `sh` counting to 80,000, from a mounted folder | 15 | 132 (106 to 206) | 239 (201 to 298) | 125; 119 | 152; 321 |
| `g++ -O2 -c`, of `<bits/stdc++.h>` and one `std::sort` | 7 | 1,808 (1,482 to 3,537) | 3,077 (2,165 to 3,800) | 3,022; 3,014 | 2,101; 3,281 |
| The same, as the first on a node that was down during the capture | 1 | | 3,842 | 3,767; 3,751 | 4,200 |

The rest of an empty task is storing (3.3 to 5.0 ms), fetching (0.3) and about 2 of other time. The cluster fetched 46 MB during the cold compile.

Through `kiln ninja --no-cache --image IMAGE`, in turn with Ninja:

| Seconds | Kiln | Ninja | By medians |
|---|---|---|---|
| 256 of those compiles | 34.4, 37.7, 37.3 | 23.9, 26.3, 25.2 | 1.48x |
| Their processor time | 819, 863, 854 | 649, 734, 695 | **1.23x**, where the target is 1.10x |
| 2,000 steps of `touch` | 7.67, 7.11, 7.40 | 1.16, 1.05, 1.08 | 6.9x |
| Their processor time | 96.0, 93.7, 93.8 | 6.3, 6.0, 6.4 | 47 ms a step, against 3.2 |

The compiles were slower in every pair, so noise is unlikely to be all of that.

## Against b2310fb

Each commit ran its own `bench/run.py`, in turn, the older first, on a new cluster each time. Every answer was right.

`bench/run.py release --profile thousand --seed 90431`, where the free farm takes 37.5 s:

| | b2310fb | df70c06 |
|---|---|---|
| `release`, cold, in seconds | 43.6, 37.0, 43.1 | 39.9, 42.0, 42.9 |
| Everyday p99 over the bound, in ms | 6,896, 519, 3,450 | 488, 1,485, 605 |
| Attempts for each task | 1.002, 1.006, 1.004 | 1.004, 1.003, 1.004 |
| Processor time for a task, in ms | 25.7, 19.5, 21.3 | 20.2, 21.8, 21.3 |
| Host wait, in seconds | 120, 8, 128 | 27, 65, 36 |

The ranges overlap, so this shows neither a gain nor a loss. The p99 follows the host's wait more than the commit, and the quickest release was b2310fb's one quiet run.

On `box`, with `--seed 90432`: `bench/run.py release`, then `tiny chain`, then `hot`. The free farm takes 28.4 s for `release`, and 6.44 for `hot`.

| | b2310fb | df70c06 |
|---|---|---|
| `release`, cold, in seconds | 32.1, 32.2, 31.0 | 31.9, 32.3, 31.6 |
| Its everyday p99 over the bound, in ms | 344, 142, 186 | 233, 126, 275 |
| Its attempts for each task | 1.001 in each | 1.001 in each |
| Its nodes' processor time, in seconds | 839, 835, 827 | 848, 851, 847 |
| `tiny`, in seconds | 1.00, 1.12, 0.90 | 1.01, 1.00, 0.97 |
| Its processor time for a task, in µs | 324, 335, 311 | 363, 345, 342 |
| `chain`, in seconds | 3.14, 2.82, 2.90 | 3.07, 2.97, 2.75 |
| `hot`, in seconds | 7.67, 7.66, 7.61 | 7.71, 7.66, 7.60 |
| Its MB moved; by the busiest sender | 334, 332, 333; 66, 61, 58 | 333, 329, 330; 65, 60, 60 |
| Host wait for all four, in seconds | 24, 32, 3 | 12, 9, 2 |

No latency has changed by more than its range. Processor time has: `release` takes 1.5% more, and `tiny` 6% more, with no overlap. The cause was not traced.
`chain`, which was [a fifth slower in format 8](audit.md), is level with b2310fb again.

## Not measured

The baseline f233a9c, `rush`, Ray, distcc and Icecream, and anything on more than one machine. Native commands and `kiln ninja` have changed since 3ab8cd1, which also lacks offers, and were not timed again.
