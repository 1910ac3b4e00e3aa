# Where a native command's time goes

**The problem.** [Compiles took 1.23x the processor time](format-9-timings.md#native-commands) of plain Ninja's, where the target is 1.10x, and Kiln's own threads explained only 6%.

## The sandbox does not slow the compiler

The guess was that something inside the compiler's process had changed. So plain Ninja was given one property of the sandbox at a time, on a quiet machine of 32 cores. These are processor seconds for 102 compiles, in two rounds:

| Plain | Fixed addresses | `SCHED_BATCH` | A quota of one core | A memory cgroup |
|---|---|---|---|---|
| 242, 211 | 221, 205 | 232, 215 | 214, 215 | 204, 219 |

**None of them matters**, and the quota never throttled in the four cgroups that were read. Plain Ninja differed from itself by 15%. Kiln at 91f6ce3 then took 1.11x there, so much of the 1.23x was probably that day's host.

## The profile

The builds are those of `bench/native.py`, on three nodes with 33 slots, one run each. `perf record -a` then ran on both sides, and the lower rows are Kiln's extra milliseconds for each step.

| At 91f6ce3 | 102 compiles of 2.2 s | 1,024 of 0.15 s | 2,000 of `cp` |
|---|---|---|---|
| Wall time, s: Kiln, Ninja | 9.50, 8.07 | 8.15, 5.02 | 3.41, 0.85 |
| Processor time, s | 249, 224 | 216, 156 | 59.6, 5.8 |
| The tools' own code | 76 | 7 | |
| The tools, in the kernel | 38 | 11 | 3.6 |
| Serving views | 34 | 9 | 3.7 |
| Process 1 | 11 | 9 | 11 |
| The bulk runtime, which makes cgroups and stores results | 9 | 4 | 3.4 |
| The kernel's threads | 7 | 4 | 3.9 |
| Idle cores | 156 | 39 | 15 |

So there is no one bottleneck, and two kinds of cost:

- **Each name** is a round trip to another core. The largest new symbols are those of waking and switching. The floor is about 5 µs a name if both ends share a core, which FUSE's one queue gives no way to arrange.
- **Each command** makes and removes four cgroups, a network namespace and its mounts. Those take locks for the whole machine: a `cp` step cost 16 ms on four slots and 30 on 33, where about 4 ms was spinning.
  The floor is two forks and the mounts, or about 3 ms above the tool's own 3.

## Changes

| | Gain by itself | |
|---|---|---|
| Views' threads under `SCHED_OTHER`; with a slice of 0.1 ms; also at nice −15 | 600 short compiles took 10.3 and 9.3 s as it is, and 9.8, 12.4; 9.8, 9.2; 9.5, 9.1 s. The host was very busy. | No gain shown, so not made |
| [Five mounts for `/proc`](native-proc.md), and not 55 | Not measured apart | Kept for its own sake |
| A user's next command takes over the last one's cgroups and network namespace (`cells.rs`) | A `cp` step went from 31 and 33 ms to 28 and 29, in turn on 33 slots. The guess was half. On four slots, process 1 went from 5.6 to 4.2 ms a step, and the bulk runtime from 3.1 to 2.0. That is by `perf`, in the dev profile, and leaves out the kernel's threads. | Kept |
| Mounting over the old root and calling `chroot`, since `pivot_root` visits every thread of the machine and unmounting waits for RCU | From 28 and 29 ms to 27 and 23. Short compiles went from 10.5 and 9.8 s to 10.9 and 8.6. | Not kept: the gain is unsure, and all views would stay in a command's namespace |

A cell is kept only if it is as good as new, and never after a kill, so cancels and leases work as before. Cells are kept apart by user because a node that runs as root lets a command change modes in `/proc/self/net`.
That is from reading, and was not tried. Landlock could keep abstract sockets apart in one shared namespace, but only from Linux 6.12.

## Where it stands

The code of 6aeda821, in a release build on three nodes, in turn with Ninja and with equal outputs. The host was busy: its processors made this machine's wait for 319 s in 229.

| | Kiln | Ninja | | Target |
|---|---|---|---|---|
| 132 compiles: processor time, s | 332, 318, 332 | 302, 303, 302 | 1.05 to 1.10x | 1.10x: just met |
| Wall time | 12.3, 11.9, 12.6 | 10.5, 10.4, 10.4 | **1.14 to 1.20x** | |
| 1,024 compiles of 0.18 s: processor time | 236, 226 | 179, 181 | 1.25 to 1.32x | 1.5x |
| Wall time | 10.5, 9.8 | 6.1, 6.2 | **1.56 to 1.73x** | |
| A `cp` step: processor time, ms | 28, 29 | 3.2, 3.5 | | |
| An empty command's compute, by `kiln why`, ms | 7.8 (6.5 to 13, in 15 runs) | | | 10 ms: met |
| All of its `kiln exec` | 41 | | | |

The first row is within the noise of 91f6ce3's 1.11x, so no gain is claimed for long compiles. A short one costs about 50 ms more than it does plainly, so a tool of 100 ms would be at about 1.5x.

## Still open

- A command keeps its slot while it waits for each name, so cores stand idle. That is probably most of the gap in wall time. FUSE over io_uring has a queue for each core, but is off unless the machine's owner turns it on, and was not tried.
- A tiny step is still over four times its floor. Process 1's two forks of a large program, its mounts and its lookups are the largest parts.
