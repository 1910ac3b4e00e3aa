# Building a real game

**The problem.** Every figure so far came from replays of invented builds. [`examples/game`](../examples/game) is the
same job with real tools and files, written as a user would write it: no hints and no prefetching. Whatever was slow or
wrong in it was to be fixed in Kiln. [The figures](figures-at-de893528.md#a-real-game) say where it ended.

## What it found

**clang overflowed the stack.** glslang's `ResourceLimits.cpp` has one very long chain of `<<`. Under plain Wasmtime it
fails with 512 KiB, the default, and compiles with 700 KiB. Guests now have 1 MiB. More would be safer for tools, but a
cancel must wait for the stack to unwind, so each doubling halves the work allowed between a call's return and an
epoch check (`MAX_TAIL`). What that halving costs in speed was not measured.

**A parent waited 50 s to open its children's results.** A command's result is a tree, and its object file is five or so
folders down. On a cold build the parent opens each as it arrives, and the waits hide behind compiling. On a rebuild all
4,684 arrive at once, from as many packs on other machines, and every level of each cost a round trip.

| Option | |
|---|---|
| Wrap each command in a task that returns only the blob | It doubles the tasks, and every user would have to know. Not built. |
| Fetch every tree that a parent joins | Most parents only pass results on. Not built. |
| Send a small tree's nodes in one reply | It needs a new message, and still leaves one round trip a child. Not built. |
| **Fetch as many trees ahead as the parent has opened, up to 512** | Chosen (`node/joined_trees.rs`). |

On 16 machines, a rebuild after one source file changed went from 59.5 s to 12.7 s, and after one header from 57.4 s to 9.9 s.

**The link and the package read thousands of small files, one at a time.** `sandbox/guest/read_ahead.rs` notices
16 files read in order of name, and then keeps as many ahead as the run is long, up to 256. It looks at order, and not at
the number of misses, since a compiler also misses hundreds of times, in folders of which it wants little.
With it, the link of 4,684 objects waited 0.2 to 1.7 s for data, and the package of 15,000 files 0.4 to 0.7 s. It was
written before the first run on separate machines, so there is no figure without it.

Both guesses have since become part of [one mechanism](read-ahead.md). The game has not been timed with it.

## What is still slow

- **The longest file starts late.** One of ScummVM's files takes 72 to 79 s, which is nearly the whole farm's share of
  the work, and it comes near the end of the list. On 16 machines all but two compiles had ended by 104 s, and the job
  at 166 s. [Hints](hints.md) now start it first on a later build, and earlier on a first one.
- **A rebuild spawns every compile again,** each with 3 KB of arguments, to find that all but one are reused. That takes
  1.5 to 4 s before the changed file starts.
- **Each level of nested folders costs about 0.1 s** when a texture changes, in the parent's wait for data. Its cause was not traced.
- **The package is written whole.** One texture makes a new tar file of 368 MB, and the client downloads all of it.

## Choices in the example

glslang and gltfpack are compiled by the job that uses them, so the only binary that is fetched is clang. That puts a
module that a task has just made on the critical path, which no replay did.

ScummVM's `configure` runs on the user's machine, and `fetch.py` corrects the few lines that describe that machine. The
first attempt took only the file names from `make --dry-run`, and failed: the engines are switched on by `-D` flags.

The plain runner was meant to check Kiln's program byte for byte. It made a different one on each of three machines;
ScummVM embeds `__TIME__`. Kiln's clock is fixed, and its builds were identical on every cluster.
