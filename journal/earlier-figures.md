# Earlier figures

What [performance](../docs/performance.md) said before its rows were run again. All are from 32-core virtual machines that
ran nothing else, with every answer right. † marks runs during which the host kept the processors waiting more than usual.

| Run | Target | Kiln | [Baseline](baseline.md), `f233a9c` | Ray 2.61 | Commit | Row |
|---|---|---|---|---|---|---|
| `box` `release`, cold | 1.15x the free farm | 1.121, 1.096, 1.099 | 1.246, 1.152, 1.182 | 1.73, 1.81, 1.65 | `d3ec74d` | `release`, `ray` |
| The same, later, on other seeds | 1.15x | **1.396**†, 1.100, 1.102, 1.087 | | | `5c5071c` | `release` |
| `box` `release`, warm | 1.10x | **1.195**, 1.093, 1.090 | | | `d3ec74d` | `release` |
| `tiny`, s | 5x as fast as Ray | 0.76, 0.53, 0.63 | 1.55, 0.94, 1.06 | 4.98, 4.50, 4.02 | `d3ec74d` | `ray` |
| `chain`, ms a step | Ray's | 2.94, 2.19, 2.60 | 3.03, 2.55, 2.99 | 4.81, 3.72, 2.92 | `d3ec74d` | `ray` |
| `tiny --apart`, on a fresh cluster, s | | 0.79, 0.91, 0.66 | | | `d3ec74d` | `apart` |
| `chain --apart`, ms a step | | 2.42, 2.70, 2.29 | | | `d3ec74d` | `apart` |
| `thousand` `release`, cold | 1.25x | 1.236†, 1.145, 1.162 | 1.75, 1.83, 1.65 | | before `54ad471` | `thousand` |
| Its everyday p99 over bound, s | 1 | **3.3**†, 0.87, **1.17** | 35, 30, 27 | | before `54ad471` | `thousand` |
| `thousand` `release`, warm | 1.10x | 0.922†, 0.941, 0.960 | | | before `54ad471` | `thousand` |
| Its everyday p99, s | 1 | 0.59†, **1.81**, **1.22** | | | before `54ad471` | `thousand` |
| With `--tasks 100000`, cold; one run | 1.25x; p99 1 s | **1.38; 14.4 s**† | | | `5c5071c` | `thousand-large` |
| With `--background-per-s 2000`, cold; one run | 1.25x; 1 s | **1.56; 17.7 s** | | | `e6cacc9` | `thousand-busy` |
| The same, warm; one run | 1.10x; 1 s | 0.99; **3.9 s** | | | `e6cacc9` | `thousand-busy` |
| Killing the root's node adds, s | 10; aim for 3 | 2.5, 3.2, 2.7 | | | `d3ec74d` | `kill` |
| Killing a data holder | the same | 2.5, 3.5, 2.6 | | | `d3ec74d` | `kill` |
| Killing the build's leader | the same | 2.7, 3.6, 3.0 | | | `d3ec74d` | `kill` |
| Pausing the build's leader for 30 s | the same | 4.5, 5.8, 4.8 | | | `d3ec74d` | `cut-off` |
| `cancel` on 1,000 nodes, acknowledged, ms | 500 | 224, 174, 127 | | | `5c5071c` | `cancel` |
| The same with ten nodes paused; one run | | 1,130 | | | `5c5071c` | `cancel-cut-off` |
| 8,300 tasks a second for 10 minutes; one run | p99 100 ms | **394 ms** | | | `e6cacc9` | `small-jobs` |
| Five million tasks; the same run | levels off | **memory did not** | | | `e6cacc9` | `small-jobs` |
| A parent of 200,000, s | linear | 5.7, 5.8, 5.4 | | | `d3ec74d` | `wide` |
| A chain 1,000 deep, s | linear | 2.9, 2.8, 2.4 | | | `d3ec74d` | `deep` |
| 1,000 idle nodes: ready, s | 60 | 2.8, 3.1, 3.9 | | | `5c5071c` | `idle` |
| Their cores in all | 2 | 0.28, 0.42, 0.65 | | | `5c5071c` | `idle` |
| Their memory, MB: mean; largest | 30 each | 3.7, 3.7, 3.7; **67, 66, 65** | | | `5c5071c` | `idle` |

These `cancel` rows checked only the acknowledgement, and their pause began 0.4 s before the cancel. The `thousand` rows ran
`b291014` with a trial of what became `54ad471`, on seeds 25550, 26109 and 7415.

| At `d3ec74d` | Target | Kiln | Baseline | Ray |
|---|---|---|---|---|
| `release`, cold, s | | 32.3, 32.0, 32.2 | 36.0, 33.6, 34.6 | 49.9, 52.8, 48.3 |
| Everyday p99 over bound, cold, ms | 250 | 166, 105, 139 | 131, 195, 209 | 39,039, 34,527, 34,347 |
| The same, warm | 250 | 176, 173, 151 | | |
| The same, with the build's leader killed | | 244, 274, 146 | | |
| The same, with it paused | | 2,906, 2,797, 2,502 | | |
| `rebuild`, of the cold time | 5% | 4.3%, 2.6%, 2.8% | no reuse | no reuse |
| Unchanged rebuild, ms | 100 | 4.6, 5.3, 7.6 | no reuse | no reuse |

| All nodes together, in the table's runs | Kiln | Baseline |
|---|---|---|
| A task of `tiny`, µs | 254, 182, 234 | 715, 575, 600 |
| A step of `chain`, ms | 3.9, 2.9, 3.6 | 4.4, 3.8, 4.4 |
| A cold `thousand` `release`, with its guests' reading and hashing, s | 425, 386, 384 | 1,132, 1,009, 994 |
| That is about, for each task, ms | 18 to 20 | 46 to 52 |
| And for each gigabyte moved, s | 86, 81, 81 | |

The ten minutes of small jobs at `e6cacc9` had a median of 14 ms, and cost the nodes 1.6 ms a task.

| Million tasks | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 | 4.5 | 5 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 334 | 161 | 313 | 466 | 582 | 395 | 378 | 256 | 442 | 395 |
| Largest node at its peak, MB | 318 | 522 | 709 | 932 | 803 | 1,048 | 1,242 | 1,143 | 1,244 | 1,616 |
| Largest ledger on disk, MB | 93 | 130 | 174 | 406 | 257 | 329 | 331 | 387 | 460 | 539 |

The idle nodes' cores above are too low. The script summed the times of living threads, and so lost those of any that ended. That showed when
three runs at `594a9ef` gave 0.17, -0.05 and 0.40. It now asks for each process's time.

## `box` only seemed to have slowed

`release` had been 1.06x to 1.08x at `1aa3b02`, and the table above has 1.09x to 1.12x. The guess was that histories and
the new order of tasks had cost 3%. **That was wrong: the machines differed.** Here are both commits in turn on one machine, on
seeds 1 to 4, after a short untimed build.

| `bench/run.py release warm tiny chain` | `1aa3b02` | `640d299` |
|---|---|---|
| Cold, against the free farm | 1.072, 1.069, 1.067, 1.065 | 1.079, 1.072, 1.066, 1.068 |
| Warm | 1.075, 1.058, 1.062, 1.062 | 1.074, 1.063, 1.061, 1.065 |
| Everyday p99 over bound, cold, ms | 56, 96, 55, 45 | 83, 116, 90, 71 |
| The same, warm | 67, 65, 72, 39 | 103, 104, 111, 54 |
| Moved, cold, GB | 3.38, 3.34, 3.39, 3.39 | 2.88, 2.88, 2.92, 2.89 |
| `tiny`, s | 0.63, 0.60, 0.61, 0.57 | 0.62, 0.61, 0.51, 0.51 |
| `chain`, ms a step | 2.47, 2.96, 2.43, 2.56 | 2.44, 2.26, 2.14, 2.61 |

The build differs by about 0.3%. The everyday p99 is really about 30 ms higher, in all eight pairs, and that was not traced.
So compare two commits only in turn on one machine.
