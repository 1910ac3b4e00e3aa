# Making an engineer's day quick

## The problem

Beside Ninja and ccache, `kiln ninja` lost at what people do all day: a compile error took 8 times as long to show, and a cleaned folder 2 to 3 times ccache's time.
The profiles below are of a cleaned GLib (1,321 steps, 1,287 of them reused), with a development build at `opt-level = 1`, on a machine whose load was 300 to 1,200. So they count processor time only.

## Where a cleaned build's time went

| | Processor time | What for |
|---|---|---|
| The project's own scripts | 6.4 s | The same under any tool |
| The client's other threads | 4.8 s | Mostly one `lstat` and a few lookups for each path that each step had seen |
| The client's main thread | 1.4 s | Depfiles 25%, listing files to send 18%, parsing each command twice 13% |
| The node | 3.5 s | Mostly looking for earlier results, on one thread for each batch |

Besides, 182 and 249 steps ran on the client in two runs, although the farm had their results. They had become ready a few at a time, and each few was too little to send. That cost 50 s of processor time.

## The changes

| Change | Why |
|---|---|
| Steps whose outputs are missing are judged together, by the whole plan's cost. | It ends the 50 s above. A generator that ran only because its output was missing no longer marks what follows it as new. |
| Compiles that end within 250 ms share each check of a path. | Their outputs are dated by the start of that round, so it is as if all had been checked then. To keep the answers for a whole batch would date the outputs of a long build hours back. |
| A batch has a task for each 64 commands. | Their lookups run side by side, and on several nodes. |
| Steps are listed 64 at a time, and batches are 20 ms apart and not 100. | Connecting and results no longer wait for the whole list. GLib has 11 levels of batches. |
| The driver's module is stored only if the cluster lacks it. | That was a whole upload before each job. |

## A mistake in a header

Hundreds of compiles go to the farm, one fails, and it runs again here, since only a local failure is sure to be Ninja's.

| Option | Verdict |
|---|---|
| Accept a failure from the farm | Not built. The sandbox can cause one, and what a failed compile leaves depends on old outputs that it did not see. |
| Start `-j` steps here, as Ninja would, and send the rest | Not built. After a change of branch the farm has every result, and the build would wait for the slowest of those steps. |
| Race, and kill the local step if a result comes | Not built. It would serve both cases, at the cost of stopping a compiler halfway through its output. |
| **Run the quickest of the edited steps here first** | Chosen. It costs a build that is otherwise reused at most 1.5 s. A mistake that this one step does not meet is still compiled twice. |

## Figures

GLib 2.74 in memory, by a development build at `opt-level = 1`, with `-j8` and one node of 8 slots on the same machine. The tools ran in turn, three times each. **The machine's load was 300 to 385 on 32 cores,**
so the seconds say little. The processor times are the client's, with the steps that it ran. The changes were not timed one by one, or in turn with the code before them.

| | Rival's seconds | Kiln's | Rival's processor time | Kiln's |
|---|---|---|---|---|
| Nothing changed, beside Ninja | 0.08, 0.07, 0.05 | 0.13, 0.12, 0.21 | 0.05, 0.05, 0.04 | 0.07, 0.07, 0.08 |
| One edit, beside Ninja | 3.6, 3.2, 2.9 | 3.6, 6.1, 2.7 | 2.75, 2.62, 2.58 | 2.83, 3.19, 2.62 |
| A mistake in `gtypes.h`, beside Ninja | 0.23, 0.21, 0.16 | 0.39, 0.21, 0.44 | 0.52, 0.52, 0.50 | 0.25, 0.20, 0.25 |
| Cleaned, beside ccache | 17.0, 12.1, 11.4 | 9.3, 14.0, 12.5 | 38.4, 33.4, 29.2 | 11.4, 9.3, 9.4 |

A cleaned build took the client 13.7 s of processor time before, with every step sent. The first build ever had 291 MB on the cluster's disk after 15 s, and 504 MB with all its outputs at the end.
Its first compile began after 6.6 s, at a load above 200.

## On a quiet machine

Release builds on 32 cores with a local cluster of three nodes, by `bench/real_projects.sh`, on a disk. The code is that of 45272d03, before it was rebased. Each cell has two runs, in turn with the rival.
A third ran out of time and left no figures, which also lost `llvm-as` (90 s at a5f5ea1a) and one run of a5f5ea1a. Every output was equal in every row. Nothing was tuned to Bullet.

| Seconds: Kiln; its rival | Target | GLib | OpenTTD | Bullet |
|---|---|---|---|---|
| Nothing changed; Ninja | 50 ms or 5% more | 0.044, 0.041; 0.037, 0.049 | 0.063, 0.074; 0.087, 0.054 | 0.024, 0.028; 0.014, 0.013 |
| One edit; Ninja | The same | 0.56, 0.49; 0.63, 0.59 | 9.6, 9.3; 10.7, 8.9 | **1.43**, 1.18; 1.32, 1.19 |
| A mistake in a header; Ninja | The same | 0.11, 0.14; 0.26, 0.23 | 1.18, 1.28; 1.32, 1.28 | 0.26, 0.25; 1.48, 1.47 |
| Cold; Ninja | 1.10x | **24.6, 24.0**; 16.4, 14.7 | 65.0, **64.0**; 59.4, 53.9 | **13.5**, 10.9; 11.1, 10.1 |
| Its processor time | | 512, 500; 392, 363 | 1,537, 1,524; 1,449, 1,357 | 290, 251; 247, 243 |
| Cold at a5f5ea1a | No slower | 32.4, 33.2, or 83 and 54 with its capture | 69.6, 71.5 | |
| Cleaned, the first time | | 7.0, 7.3 | 15.9, 16.7 | 1.09, 1.05 |
| Cleaned again; ccache | Half | **6.7, 5.9**; not measured | **9.5, 10.7**; 9.5, 9.3 | **0.86, 0.87**; 0.66, 0.60 |

GLib was each cluster's first build ever. Its first compile began after 0.85 and 0.89 s, and each node then had 500 MB, with all outputs and its cache. Run again with `--no-cache`, it took 20.1 and 20.7 s.
Its ccache rows are void, since the script named a compiler, and Meson then leaves ccache out.

### Cleaned: where the time goes

| | Limit | What stands in the way |
|---|---|---|
| GLib | 1.1 s of scripts in a row | [Replays](ninja-undeclared-reads.md) had just been added, and the same build had taken 2.6 s on 8 cores before them. Meson makes each link follow a list of symbols that a script writes, so all 400 links stayed on the client. Such lists are now passed over: 1,278 steps are reused and not 882, in 3.6 to 4.6 s on 8 cores at a load of 20. Five of its tests' generators still fail as replays, at each build. |
| OpenTTD | About 1 s, to write its files | One compile runs on the client, so the link of 7 s does too, as under ccache. |
| Bullet | About 0.2 s | Six levels of libraries, each of which waits for an upload, a batch and a download. |

Before replays, a node answered each of GLib's later levels in 3 to 30 ms, and the client took 80 to 250 ms between them. Its main thread used 0.65 s, of which listing files was 28% and depfiles 17%.
Its other threads used 1.9 s, half of it in judging. The first cleaned build is slower than later ones, since links that the cold build ran here are not yet on the farm.

Two more changes were too small to show in these runs. A round now remembers its searches of `PATH`, which were 6% of those threads' time, and a step's files download side by side.

[Overlapping an upload's questions](distant-clients.md#overlapping-an-uploads-questions) shortens each level. A cleaned Bullet at 200 ms took 22.0 and 25.0 s before, and 17.3 and 19.9 s after.
Beside the cluster it took 6.6 and 4.3 s before, and 4.7 and 4.2 s after, in unoptimised builds on a busy machine, which shows no gain. It was not timed beside ccache again, so **half of ccache's time is still missed**.
ccache answers a level with no round trip, and Kiln needs about seven, each of which may wait for a commit. For OpenTTD the target is out of reach: its link alone is three quarters of ccache's time, and must run where `rev.cpp` was compiled.

### Cold, and a small compile

`perf` gives this for each step of GLib, on 8 cores. The compiler itself takes about 240 ms.

| Extra processor time | ms |
|---|---|
| Serving lookups, over half of it outside the kernel | 9 to 11 |
| The compiler's side of them | 4.5 |
| Process 1, half of it in dropping the view's names | 6.7 |
| The store's threads | 7 |
| The client | 6 |

That is 14%, and no part has a third of it. On 32 cores the extra was 31 to 38%, which was not profiled. The compiles that took Ninja under 150 ms took 93 and 98 ms there, and **198 and 264 ms** on a node, against a target of 1.15x.
Choosing them by one run of Ninja flatters Ninja a little. The threads that serve lookups are `SCHED_BATCH`, so the guess was that they wait for a core.

| GLib with `--no-cache` | Seconds | A small compile, ms |
|---|---|---|
| As it is | 20.1, 20.7 | 198, 264 |
| Those threads as `SCHED_OTHER` | 21.3, 19.7 | 222, 259 |
| As `SCHED_FIFO`, which never waits | 26.2, 21.8 | 301, 283 |
| 42 slots in place of 33, to fill idle cores | 19.1, 19.7 | 213, 304 |

**The guess was wrong**, and more slots gain only 5%, so nothing was changed. One design was rejected on paper: commands share a view whose names stay cached, and `RESOLVE_CACHED` then asks each overlay which names it has seen.
That costs a call for every name that any command has used, which is about what the lookups cost. A name that the kernel had evicted would also be missed.

## The client's idle cores

A farm that is small or busy made a build slower than Ninja. But a step that runs on the client is missing from the farm's results, and its link then runs there too.

| Option | Verdict |
|---|---|
| Always keep `-j` steps here | Not built. With the farm on the same machine it gains nothing, and half of the results are never shared. |
| Run them here, and have the farm repeat them later | Not built. The job would outlive the build, and a busy farm would get more work. |
| **Take steps back while the farm gives under two slots for each idle core** | Chosen (`farm/shortage.rs`). It begins after 3 s, with the steps that the farm would start last. |

A step is cancelled there before it starts here, so it still gets exactly one answer. Steps that wait for a colleague's equal step are left alone, and so are builds with `--share`, `--map-path` or `--image`.

With a farm of one slot and 8 cores of a busy machine, Bullet's client compiled all but 45 steps, in 84 s. Its work is 240 s for one slot, and Ninja took 41. That is one run, in which other programs used some of those cores, and Ninja takes busy cores too.

## The first build, and a colleague

All that GLib's steps were shown came to 462 MB, with their own outputs, on a machine where clang is installed too. Under `--share`, a second checkout of Bullet at a longer path reused all 227 compiles, with debug information.
Its libraries found each other, gdb found its own sources after the first checkout was deleted, and it installed.

## Links

A link with `-flto=`, lld or mold gets up to eight cores, by the size of its inputs. The count is in the key for reuse, so it cannot follow from times. A cold node fetches all the objects that a link names at once. Neither has been timed.
The first build of GLib recalled a batch of 135 links for want of `libpthread.a`, so compilers are now asked about `-pthread` too.

## Not done

- A link by mold draws 32 random bytes, and so is never reused.
- A step that needs over 2 GiB learns that again in each build.
- A compiler behind a wrapper script stays on the client unless `--remote` names it. With that, clang ran on the farm, whatever `/opt` held.
