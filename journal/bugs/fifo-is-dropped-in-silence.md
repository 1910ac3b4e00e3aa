# A FIFO that a command left was dropped in silence

**Found** by independent testing of commands.

**How it showed.** A step ran `mkfifo pipe`. The build succeeded, and there was no `pipe`.

**Cause.** No tree can hold a FIFO, and the sandbox took it for a whiteout.

**Fix.** The result names the first one. `kiln ninja` runs the step on the client, and `kiln exec -o` fails. At first it wrote the other files before it failed, against the promise of all files or none. It now writes nothing, and prints the handle of the other files. Sockets are still left out, since one whose process has ended is of no use.

**Test.** `a_fifo_that_a_step_leaves_is_here_afterwards` and `a_fifo_that_cannot_be_fetched_is_named`.
