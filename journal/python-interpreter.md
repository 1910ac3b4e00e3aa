# Building Python's interpreter

A trial with a studio's asset pipeline stopped because the pipeline was Python. [docs/python.md](../docs/python.md) describes what runs now.
This entry is about the module. [python-code](python-code.md) is about how a project reaches it.

The figures are from a debug build of Kiln with optimised libraries, on 32 cores that other builds kept at a load of 40 to 75.
So they are processor time unless they say otherwise.

## Which Python

An earlier study tried three. These figures are its own.

| | A tiny task | Memory | Why not |
|---|---|---|---|
| **CPython 3.13, built here** | 3.5 ms | 20 MiB | |
| componentize-py's CPython 3.14 | 7-8 ms | 56 MB | It comes without source, and its C library needs WASI preview 2. |
| RustPython 0.6 | 58 ms to start | 28 MB | It computes 2.2 times slower, and links a library under the LGPL. |

## The build

It has two stages, each cached under a hash of all that goes into it, so an edit to the SDK does not compile CPython again.

| Stage | Processor time | With 8 jobs |
|---|---|---|
| `cpython.sh`: a native Python at `-O0`, then zlib, CPython and the library's bytecode | 212-279 s | 83-130 s, and 300 s at a low priority under the highest load |
| Link, start, take the snapshot | 14 s | 3.5 s |

The source is the upstream tarballs of CPython and zlib as Debian keeps them, checked by SHA-256. **That pin will break** when Debian's
stable release moves to another upstream version of either, which it seldom does. The build then fails on the missing file.
The wheel has the interpreter in it, so that affects only those who build Kiln.

A build with an empty cache in another folder, whose first try was killed with SIGKILL and which two processes then asked for at once,
gave the same module as the usual one, byte for byte. So did the first stage alone, in two more folders. That rests on `env -i`, relative
paths to the source, `SOURCE_DATE_EPOCH`, one process compiling the bytecode in order, and a snapshot that sees no time or randomness.
It has not been tried on a second kind of machine. A test repeats only the second stage, since the first would cost minutes.

`wasmtime-wizer` writes the snapshot. Its `wasmtime` feature would turn on garbage collection, threads and a cache in the Wasmtime that
nodes use, since Cargo unifies features. So `snapshot.rs` starts the instance itself and gives Wizer only its memory and globals.

## The standard library is inside the module

The study mounted it as a tree of 23 MB. That would be a second object in every call and every record of reads, and the snapshot would
need a file system. Its bytecode takes 11 MB on disk, and `PyImport_FrozenModules` would have put nearly all of that in every task's memory
limit. Each file is compressed by itself instead, and `boot.py` imports from that. Python imports `encodings` while it starts, so `main.c`
starts it in two halves and installs the importer between them. **Python 3.14 drops `_Py_InitializeMain`,** so freeze `encodings` then.

The cost is that the library's lines are missing from tracebacks, and that it has no data files and no `_sysconfigdata`. `zoneinfo` fails for that.

## Traps

- **Recursion.** `Py_C_RECURSION_LIMIT` is 1,500, as the study found. Five kinds of bottomless recursion raise `RecursionError` in a test.
- **`random`.** It is in the snapshot, and seeds itself at the first draw. Leaving it out would have been simpler. But `tempfile` and
  `statistics` import it, and its draw at import would make each such result private to its user and dependent on the whole project.
  Swapping its base class during the import failed (`__bases__` assignment: the deallocators differ). Now `random_get` just fails before the snapshot.
- **The hash seed** is 0. It is part of the snapshot, whose dicts are already hashed, so it could not vary anyway.
- **The C library's table of folders** is filled at first use, which was before the snapshot. `__wasilibc_reset_preopens` empties it.
- **`selectors` calls `poll`** when it is imported.
- **The event loop** is about 100 lines on `AbstractEventLoop`. The study subclassed `BaseEventLoop`, which reads the clock on every turn.
  Each reading is in a parent's transcript, and the real clock needs `clock`.

## What a tiny task costs

One parent spawned 2,000 children that add two numbers, on three nodes. The figures are all that the nodes used, divided by 2,000,
so they include the parent, the ledger, and compiling the script in each task.

| Six runs each, in alternating threes | Processor time | Page faults |
|---|---|---|
| The snapshot, with its objects frozen for the collector | 3.7-4.8 ms | 463 |
| **And with them immortal** | **3.2-3.5 ms** | 320 |

Three earlier runs of the second kind, at a busier moment, took 3.9-4.3 ms. The study also filled the holes in Python's allocator, and got 224 faults. [python-speed](python-speed.md#a-tiny-task) does that too.

The target was 4 ms and 25 MB. A task runs in a limit of 22 MiB, and asks for 22.4 MB. The module has 19.9 MB, and a node compiled it in 1.2 s of wall time.

## Replay

asyncio keeps tasks in sets, whose order follows addresses, which follow how ends were batched. So a `TaskGroup` cancels in the same order only if the host
repeats its reports exactly. The scenario `a_python_parent_replays_exactly` puts that order, the order of ends, random numbers and races with timers into each child's
arguments, and kills and pauses the parent's node. Every attempt spawned the same children.

## What to do next

1. Each task compiles the files that it imports. Large projects want bytecode from a cached task.
2. The SDK does not recall results, so a parent keeps every result that it has not dropped. Nor can it join a task that it was given.
