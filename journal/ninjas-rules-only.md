# `kiln ninja` runs only what Ninja would

## The problem

At a5f5ea1a, seven of the nine known ways to lose data were in `kiln ninja` and `kiln exec -o`. Five came from *rechecks*: Kiln ran a step that Ninja would not,
because something undeclared had changed, and then tried to hold back or undo whatever that did to the user's files. Each fix added a guess about which changes were harmless.
`crates/build` grew from 5,814 to 12,216 lines in 191 commits, its `Build` had 32 fields, and testers kept finding the next case.

It also worked in waves, either one batch on the user's machine or one job, with a new survey after each.

## The options

| Option | Verdict |
|---|---|
| Fix the known rechecks one by one | Tried for 191 commits. Whether a script's change is "its own" cannot be told from outside. |
| Recheck only compiles | Not built. Depfiles already cover a compile's headers, so it would buy only a new compiler and shadowing headers, and would keep all of Kiln's private state. A coverage build's compile removes its `.gcda`, which already made every later build fail. |
| Embed n2 | Not built. It judges by hashes of times, in a database of its own, so it cannot take turns with Ninja in a folder. Its shape was taken: one enum, one loop. |
| Run real Ninja, with a launcher before each command | Not built. It changes each command's hash or needs a rewritten build file, and `-j` would cap the farm. |
| **Ninja's rules, Ninja's logs, and one loop** | Chosen. A step that Ninja would run cannot do harm that Ninja would not. |

The price is a withdrawn promise: an undeclared input is no longer noticed.

## How it works, and why

**Judging twice.** Ninja marks everything after a stale step as dirty, and unmarks it when `restat` finds an output untouched. `plan/` gets the same answers more simply.
An edge that is not up to date at the scan waits, and is judged again by the same function once its inputs are made, with the times that the scan read.

**Waiting on one edge, not on a count.** n2 and the first sketch count each edge's unmade inputs. A dyndep file can give a maker to an input that has already been counted,
and mending that means scanning again, which is quadratic with a dyndep file for each target. So an edge keeps a cursor into its inputs, waits on one maker at a time, and checks them all once more at the end.

**Which Ninja.** 1.11 logs an output's time, and 1.13 the time at which its command started. Kiln follows 1.13.1, read from its source. The guess that 1.11 would always accept the result was wrong:
a command that compiles and links lists its own object in its depfile, so it stayed stale for ever, as it does under 1.13. Copying 1.11 would miss every save during a compile.
So in a log of 1.11, a step's date moves up to those of its depfile's files that are in the build folder, unless its sources are there too.
That was first done only for local steps, and the case failed again once the farm accepted the object as a side file.
A step that formats its own input still ran for ever, so a local step with no depfile in such a log is now [dated as 1.11 dates it](bugs/ninja-111-step-that-touches-its-input-runs-for-ever.md).
A remote step is dated just before it is sent, so a source that is saved while it is queued or running is newer than its entry.
Ninja dates a `restat` step by its output, and so misses such a save. On the farm that window would be far longer, so a remote `restat` step keeps its start.

**One deliberate difference.** After `rm out`, Ninja's old entry still matches. If Ninja is then killed while the step writes, the half-written file passes for up to date.
Kiln appends the entry again with a hash of zero before it starts a step or puts a result in place, which real Ninja also reads as stale.
After an ordinary failure it appends the old entry once more, since the next build must run what Ninja would.

**No lock on the folder.** The old lock had to be dropped around every local step, because `meson test` builds in the same folder. With overlapping steps there is no moment to hold it.
Instead each addition to a log opens the file, locks it, and reads it again if another program has changed it. That also covers CMake's `-t restat`, which replaces the file.

**The clock.** Like Ninja 1.13, Kiln first read the time from `.ninja_lock`. Making and removing that changes the build folder's own time, which 1.11 does not, so a file with no name took its place.

**The user's limits.** `kiln` raises its own limit on open files. Lowering it between `fork` and `exec` would give up `posix_spawn`, and lowering it around the call would race with other threads.
So a shell sets it and then executes the step's shell. That costs one more `exec`, and only where the limit was raised.

**Ctrl-C.** Two earlier fixes each caused the other's bug: ending the group killed a wrapped step as it tidied up, and waiting for the pipe hung on a background job.
Ninja signals once, waits for the shell alone and closes the pipe. Copying that fixes both.

**When a step stays here.** The design proposed comparing all remaining work, divided by `-j`, with the longest remaining path. That fails on Meson: after one edit in GLib's libgio,
197 steps look stale and 3 run, because `restat` clears the rest. So the queue counts only steps that are ready or on the farm. It sends them when their last times, divided by the cores, exceed the longest of them by half a second.
A reused step first logged a duration of zero, so after one cached build of libuv the next looked free and stayed here. It now keeps its last cost.
The half second, and the one second that is assumed for a step with no log, are estimates that have not been tuned.

**Under `--image`,** a compile that falls back would leave an object from another compiler, which Ninja's rules would trust ever after. So it fails. A step that only `--remote` sent falls back with a warning.

## Figures

Seconds, three runs each, on a shared 32-core machine with a load average near 60. The new program was a development build, and all steps ran locally.

| | Ninja 1.11 | a5f5ea1a | New |
|---|---|---|---|
| A step of 1 s, beside a quick step and its follower of 1 s | 1.02, 1.03, 1.03 | 2.06, 2.06, 2.08 | 1.07, 1.04, 1.05 |
| Four steps of 0.5 s in a pool of depth 4 | 0.52, 0.52, 0.53 | 2.09, 2.08, 2.07 | 0.54, 0.54, 0.54 |
| 3,000 steps that do nothing, `-j8` | 6.7, 7.3, 8.8 | | 9.5, 9.5, 9.4 |
| GLib 2.72, nothing changed | 0.040, 0.033, 0.069 | | 0.045, 0.037, 0.066 |
| A chain of 20,000 phony edges; of 200,000 (one run) | 0.13; fails | | 0.26; 1.26 |

Empty steps cost about 0.6 ms more each than under Ninja. That was not profiled; the extra `exec` is the first suspect.
