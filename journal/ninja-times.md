# Steps that compare files' times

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

## What cannot be seen

A step that reads both of two sources or declared inputs, and compares them, looks just like a linker. So does one that compares a single source with the clock. The guarantees assume that there is none.

A step that only tests that a file exists looks like one that compares, and is not reused in other checkouts.
