# Steps that compare files' times

The detectors below have given way to [a list of known programs](file-times.md#turning-the-default-round).

**The problem.** Times on the cluster derive from bytes, so `test side -nt source || cp source side` kept the old copy after about half of 40 edits.
A command that began with `make` ran locally, which helped neither a script that calls it nor a build under `--image`.

| Option | Why not |
|---|---|
| Hide a step's old undeclared outputs | A step that appends to a log loses the log. After plain Ninja, Kiln does not know which files they are. |
| Show all that is in the build folder as older than every source | A configured header and an object made from it are then equally old. It does nothing for `configure` against `configure.ac`, and a nested build always starts over. |
| Real times for every step | A compiler calls `fstat` on each header, so nothing is shared between checkouts. |
| Run a step that compares on the client | Under `--image` its tools are the wrong ones, and nothing observes it there. |
| **Run it again with real times** | Chosen. It is the rule of `kiln exec --times auto`. |

Those were reasoned out; only the last was built.

**How a step is known.** The sandbox says that it found several files and left one unread. That misses `cp -u a b; cat a b` and `test stamp -nt folder`, so the client adds a second sign:
Ninja's log has the step, and it found an undeclared file that it may have made, and did not write it. A first version counted only the files that Kiln remembered it making.
That failed after plain Ninja, and after any run that had left the file alone. Now all of the build folder counts. Counting the sources too, where Kiln remembers nothing, cost `cat ../src/*` its reuse, so that is done only for a step that is known to compare.
The memory also keeps the verdict, so a nested `make` runs twice only in its first build.

Noting reads gives up the sharing of pages between commands, which matters most for headers. So a step with a depfile and `-MD` or `-MMD` is not checked.

Nor is a command that only calls a compiler: 31 of QEMU's links name two empty response files, which cannot be seen to be read, and ran twice.

**Why it waits.** A table of times is made when a job is sent. If an earlier step of that job rewrote a file, the table would have its old time. Rows could be added for declared outputs,
but not for others. So the step waits until all that it follows is on the client's disk, and goes in a later job.

## The times that a step leaves

**The problem.** A result had no times, so [all of a step's files got one](bugs/ninja-drops-the-times-that-a-step-set.md), and a file that came back with the same bytes kept its old one.
The "real" times that a later step was given were then wrong.

| Option | Why not |
|---|---|
| Run the producer on the client, once a step that compares has looked at its files | Under `--image` its tools are the wrong ones. Any `test -f` looks like a comparison, so many generators would leave the farm. A producer from an earlier build would have its effects twice. |
| End each command with a `find` that prints the times | An image need not have one, and a command may `exit` or `exec`. |
| Return each time as it is | A reused result would be older than its inputs, and `cp -p` would bring back a time that derives from bytes. |
| Put a table among the files, as for hard links | It would be in later steps' views and in the digest by which trials are compared, and ties in it are a matter of chance. |
| A new setting, and a new field in the result | Those are released types. |
| **More rows in the list of what the step looked at, which a variable asks for** | Chosen. It costs no object and no call. The variable is in the key, so no earlier result without rows is reused, and compiles and links keep their keys. |

Those were reasoned out; only the last was built. A row says one of three things (`native/view/left_times.rs`, `build/job/dates.rs`):

| The time is | The row has | The client gives |
|---|---|---|
| A moment in the run | Its rank among those | Moments 1 µs apart, after every earlier step's and before any later write |
| That of a file which the step was shown, as after `cp -p`, `mv`, `ln` or `chmod` | That file's path | That file's time here, so the result is still shared between checkouts |
| Anything else | The time | The same. But if it is the derived time of a file that any step saw, it came through an archive, and stands for that file's |

A declared output keeps a time that was set, even an old one. Both tools then take the step for stale in every build, as Ninja alone would.
A file with the same bytes is dated anew too, unless it is a `restat` output, or Ninja would not have run the step and nothing differs.

A clean build of 500 tiny steps and one that leaves 20,000 files cost the client 7.3 s of processor time, against 5.4 s before. That is one run each on a very busy machine, and a dev build against a release, so it shows only that nothing explodes.

Still wrong, the first two with tests that are expected to fail:

- Gaps are not kept. A program that compares whole seconds sees a tie where the step slept for one. ([They are now.](bugs/seconds-between-a-steps-files-are-lost.md))
- A `restat` step's declared output keeps its time with its bytes, while its other files move on.
- A node of an earlier release gives no rows, so its steps' files get one time. The sandbox's version has been raised too, so the upgrade ends the reuse of those results.

## Checked independently

25 small builds ran under both tools, most of them again after a touch and an edit: `cp -p` with `restat` and `--map-path`, hard links to sources, side files, folders as inputs and outputs. No output was wrong, but for the time that a zip file embeds.

Three left work for Ninja. `touch -r in -d '+1 sec' out` sets a time that no file was shown with, so it is kept, although it derives from bytes. Ninja then takes `out` for stale, and a test is expected to fail.
The others were an output that was unpacked from that zip file, and one that a script gave the time of its newest input.

In three builds of 301 steps that each write several files, one node of four was killed after 3 s. The files and copied times were Ninja's, and a clean build then reused all 301.
When 20 such steps were run anew with `--no-cache`, their readers were reused if they had last run in a job of their own. If they had run in their makers' job they were not, as before this change.

## What cannot be seen

A step that reads both of two sources or declared inputs, and compares them, looks just like a linker. So does one that compares a single source with the clock.
Either gets real times only if its own command has a word such as `-nt`.

A step that only tests that a file exists looks like one that compares, and is not reused in other checkouts.
