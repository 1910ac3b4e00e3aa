# Keeping the items of a Python batch apart

A batch was one process, with [a checksum](python-wrong-answers.md#a-batchs-items) that was meant to notice what an item left. Three rounds of testing each found state that it missed, and the wrong results were cached and shared.

**The rule now:** no item runs in a process in which any of the user's code has run for another, and none sees a file that another wrote.

## The process

This is processor time for each of 100 textures of the example, outside the sandbox, on a busy virtual machine. Each figure is from one run.

| | ms for each item | |
|---|---|---|
| One loop, as before | 3.5 | Items share everything. |
| A sandbox for each item | About 250, [as measured earlier](python-tested.md#a-fork-for-each-item) | Exact. It is the fallback. |
| Fork after the leading imports, and exit as Python does | 54 | |
| Also import what Pillow's plugins import, before the fork | 44 | |
| **Also skip the rest of Python's exit when it can only free memory** | **23** | |
| Also import the PNG plugin itself before the fork | 17 | Rejected: it would come before a plugin that the user's top level registers. |
| Fork after the user's top level | Not measured | Rejected: items would share an unseeded generator, and lose their thread pools. |

**What is imported before the fork.** A package can draw a random seed, start a thread or open a file as it is imported, and then every item would share that. Watching for it fails for C code, so only known packages are imported early, and only if the task's file begins with them.
Under a wrapped `os.urandom`, SciPy 1.17, pandas 3.1 and OpenCV 5.1 left no thread or descriptor. Their only draws were for numpy's global generator, which each item reseeds, and for the examples in SciPy's docstrings. Matplotlib is not among them, since it writes a cache of fonts.

**The exit.** Each item joins its threads and runs its `atexit` handlers. The rest of Python's exit matters only if a descriptor is still open, an object has a finalizer, or an unknown package was imported. The collector's list is short, since all from before the fork is frozen. In any of those cases, the item exits in the ordinary way.

Of the 17.6 ms that an item's own process takes, 1.9 pass before its first line, 5.2 go to the user's top level, and 8.9 to the function, which includes Pillow's plugin. It takes 2,100 page faults.

## The files

The sandbox allows no mounts or namespaces, and its whole root is writable. So `/tmp` and `/dev/shm` are emptied between items, and the question is how to notice a write anywhere else.

| Option | Why not |
|---|---|
| Look at the command's changed files afterwards | One item could remove what another had made and read. |
| Landlock | A task could catch the refusal, and take a fallback. |
| Walk the image between items | It has thousands of files, and the result would depend on them all. |
| **Compare the change times of the folders in `/`** | The root is an overlay, so the first write anywhere below a folder copies that folder up. |

After such a write, each later item gets its own sandbox.

## The cost

`bench/python_cook.py --cores 4` ran debug builds of f5ca8c1d and 24c5c862 in turn, three times each, on a machine with a load of 60 to 120. So only processor seconds can be compared. They are the median and the range.
The old example had batches of 200, and the new one has 50. The bytes equalled Ray's each time.

| Processor seconds | Before | After |
|---|---|---|
| The conversion alone | 8.6 (7.5-8.7) | 8.6 (8.3-8.9) |
| Ray, cold | 20.2 (18.4-20.5) | 20.4 (19.2-21.6) |
| Kiln, cold | 25.6 (22.6-28.6) | **92.5** (90.6-100.2) |
| After one edit | 2.3 (2.2-2.4) | 2.8 (2.7-3.0) |
| A colleague | 1.0 (0.9-1.1) | 1.6 (1.5-1.9) |
| From an edit to a small job's result | 0.13 (0.13-0.15) | 0.16 (0.13-0.16) |
| 2,000 tiny async tasks | 11.0 (9.9-11.7) | 10.9 (7.6-13.7) |

The cold cook took 13 s before, and 35 to 44 s after. It costs 32 ms more for each texture, which itself takes 4.
With batches of 200, one run of 700 textures cost 22 ms more for each, but an edit then cost 6.8 processor seconds. So the example has the smaller batches.

What stands in the way is the fork and the page faults that follow it. An author whose items are this small can give one call a list of files.

## A second look

Outside the sandbox, a batch of 50 textures cost 24 to 31 ms of processor time for each, half of it in the kernel, with 2,330 page faults. The machine was busy, and each figure is the range of five runs.

| Part | ms for each item |
|---|---|
| Starting the batch's Python, with numpy and Pillow | 2.7 |
| The runner's own work, with the fork | 2.7 |
| The item's start, its arguments and its end | 3.5 |
| The user's top level | 4 to 6 |
| The function, with the import of Pillow's PNG plugin | 5 to 6 |
| Not traced, which includes freeing the process | About 5 |

| Trial | Faults | ms, beside 24.3-29.7 |
|---|---|---|
| Huge pages for `malloc` | 1,850-2,170 | 22.6-26.7. Not kept: it is near the noise, and depends on the node's kernel. |
| `malloc` in place of Python's allocator | 2,450 | 24.3-29.2. Not kept. |
| **Do not make a set of all modules' names in each item** | 2,260 | No change that could be measured |

No part is large, so no small change wins much back. The cook was not timed again on a cluster.
