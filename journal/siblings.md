# What a cold release waits for

**Problem.** A cold `release` on 1,000 nodes took 1.19 to 1.35 times its bound, where the target is 1.10.

**The roofline.** The bound is one task of 30.6 s with its parent and the root. So every such task must compute within about 3.3 s of the submit. The farm starts 6,000 tasks at once, and about 9,000 by 1.6 s.
On one machine of 32 cores a task costs 19 ms, so it can start only 1,700 a second, and reaches the 9,000th after 5 s. That is 1.15x, whatever the order of those that wait.

**How it showed.** `bench/run.py --why` prints the critical path. In four runs of four it ended in a task of 29 to 31 s, which had begun 5.9 to 13.3 s late. There were two causes.

## It queued behind shorter kinds of work

New tasks go by the size of their largest input. A texture takes half as long again as a compile, and is usually larger, but a small one was sorted among the compiles.
Its siblings say what kind it is. These orders were simulated with `simulate` of `bench/order.py`, on seeds 17 to 64 of `thousand`, with no overhead and no everyday jobs.

| A task's size is taken to be | Against the bound: mean; worst |
|---|---|
| Nothing: as spawned | 1.133; 1.198 |
| Its own, as before | 1.071; 1.179 |
| The geometric mean of its own and its siblings' usual one ("Size a new task by its siblings' inputs too") | 1.007; 1.083 |
| **The greater of the two** | 1.001; 1.030 |
| Its siblings' alone | 1.000; 1.004 |

The last is best only because this workload's times owe nothing to a task's own size. In [the game](hints.md#a-first-build) they do, so large inputs keep their exact order.
The cost is that siblings below the usual size no longer go largest first. No real build was timed again. On seeds 1 to 16 the third row looked safer than the fourth, with a worst of 1.096 against 1.127, so it was built first.

## The throttle held it by bad luck

Where nodes share a machine, each looks at its load at random times. One node found it crowded for 7.4 s on end, while others let later tasks through.
An attempt now puts up with more load the longer it has waited, from two runnable threads a core at first to four after 3 s.

## Measured

`bench/run.py release --profile thousand --seed 70811 --why`, **once each**, in this order, on one 32-core machine that ran nothing else. Every answer was right.

| | Against the bound | The critical task queued; fetched, s | Everyday p99, ms | Processor time, s |
|---|---|---|---|---|
| Before | 1.329 | 10.3; 0.2 | 1,291 | 490 |
| The geometric mean | 1.239 | 7.9; 1.4 | 1,166 | 499 |
| And idle sessions rest | 1.170 | 2.1; 2.9 | 453 | 429 |
| And the throttle goes by age | 1.144 | 6.6; 0.5 | 409 | 407 |

Equal code has differed by 0.07 between runs, so the last step is within the noise. Seed 90431 took 1.165x with all three, and had taken 1.191x and 1.235x on another machine. Its p99 was 1,267 ms, half of which was storing.

**The chosen rule with the throttle by age, and no resting, took 1.300x** in its one run, on a third machine. So without resting, no gain is shown. The critical task queued for 6.5 s and fetched for 3.0.
The nodes took 514 s, and the everyday p99 was 2.1 s, of which three quarters was outside the ledger or on the way through a leader. All three runs without resting were like that.
91f6ce3 with the same priorities had taken 426 and 420 s, with p99s of 0.45 and 0.56 s. Which later change costs the difference was not traced.

**`rush` did not gain:** 1.12x the free farm before and after, with `--tasks 2500 --nodes 250 --shards 4 --seed 70813`. Its last task is a compile of 31 s with small inputs, which queued for 39 s.
Nothing that a first build can see tells it from the others.

## Checked independently

Siblings' sizes and a parent's estimates were read, and not measured again. Both reach only a task's hint, so neither can change a result. The throttle's wait is still bounded by its budget.
