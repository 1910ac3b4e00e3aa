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

Of the 17.6 ms that an item's own process takes, 1.9 pass before its first line, 5.2 go to the user's top level, and 8.9 to the function, which includes Pillow's plugin. It takes 2,100 page faults, which no warming of Kiln's own code would remove.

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
