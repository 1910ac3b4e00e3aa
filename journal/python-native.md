# Native Python tasks

A studio's cook of 2,100 assets took 27 lines and 26 s of processor time on Ray. On Kiln it took 51 lines of Rust and 437 s, and a second user
reused none of it. The cause was a Python for each file: starting one with numpy and Pillow costs 120-160 ms, and a small texture 3-6 ms.
[docs/python.md](../docs/python.md) describes what runs now. [python-interpreter](python-interpreter.md) is about the WebAssembly half.

## Sharing is declared

The node cannot see every way in which a native program meets chance, so it shared only what it took for a compile. Python draws random bytes
as it starts, so no watch could ever pass it.

| | Why not |
|---|---|
| Trust another user, as in `--reuse-from ci` | The author knows whether a command makes keys, and the user who runs it does not. It also needs a list of users in every lookup. |
| A field of `Options` | Options are not in the reuse key, and they are in the ledger's format. |
| **A key in the command's own settings** | |

A command's settings are among its arguments, so the declaration is in the reuse key and the identity for nothing. Those who do not declare it can
neither give nor get the result. The node's change is one early return.

The declaration alone shared nothing between two checkouts, because `kiln exec` showed real times, and `kiln ninja` passed `HOME`, `USER` and
stand-ins for each withheld variable. So it also means "only contents matter", and turns those off. `--times real` brings times back for `make`.

## Batches

An earlier study measured 125-147 ms for each texture with a command each, 12.7 with a fork each, and 5.7 in a loop. A server that outlived its command
would hide the imports from the record of reads. So a batch is an ordinary command, and nothing in the runtime knows of batches.

| How items are grouped | After adding one file | Sizes |
|---|---|---|
| Runs of the sorted list | Every later batch runs | Equal |
| Hash modulo a count | All run whenever the count changes | Uneven |
| A cut after each path whose hash divides by the size | One or two run | Geometric, so the longest of 32 is about four times the mean |
| **Halve by the hash's bits until small enough** | One runs, or its halves | 48-89 for 2,105 files and a limit of 100 |

Only the last was built. Each file is a mount of its own, in a folder for its item. So the parent stores no tree, the scheduler sees the files as
hints, and no item can find a neighbour that happens to share its batch.

### Failures

A command that exits non-zero is never reused, and one that exits zero always is. Neither suits a batch with one corrupt file: either the good
items run for ever, or a failure by bad luck is kept for ever, and for everybody. So a batch exits zero, and its failed items run again in a
*strict* batch, which does not. A fresh failure therefore runs twice, since a parent cannot tell that a result was reused.

At first each batch retried its own failures. Five corrupt files then cost five Pythons, 1.6 s, in every run, which was more than the
edited batch. Then those that failed while a retry was under way shared the next, which made two in a row. Now they wait until only one batch is left, and run beside it.

A crash or a limit takes the whole process, so the batch is halved until the culprit is alone. Progress markers would find it in one step, but they are lost
with a command that exceeds its memory, and halving is six lines. An error at import is reported once, and halves nothing.

### The parent was the next bottleneck

With ten times the files (21,000, on three nodes of a machine at a load of 300), a run in which every batch was reused took 38 s, and 15 s of processor time.
Each item's output was a folder, and merging listed two folders for each, one round trip at a time. Now the runner moves an item's few files up
into the batch's folder and reports their paths, and the parent makes an item's tree only if somebody asks for its handle. So it lists one folder for each batch.
The same run then took 2.6 s, and 3.5 s of processor time, at a load of 130.

## Importing a file that imports numpy

The parent must import `cook` to call it, and cannot import numpy.

| | Why not |
|---|---|
| The client cuts stubs from the syntax tree | It is wrong for `@NATIVE` and `**SETTINGS`, loses the dataclasses in the hints, and must refuse a file with both kinds of task, which is how people write for Ray. |
| Skip each top-level statement that fails | A table that is filled in a loop is left half full, with no error. |
| Ask the real Python, in a command | An import cannot await. Classes cannot cross. |
| Placeholders for every package of the images | `try: import numpy` then takes the wrong branch in a pure task. An image that is only a handle has no list. |
| Run the file. If a package is missing, run it again with a placeholder for it (ab9847f9). | It gave wrong values, which are listed below. |
| Let async tasks use only a file's constants | It is sound, but breaks `@kiln.task(**SETTINGS)` and any list of sizes beside `import numpy`. |
| Walk the heap from a skipped call's arguments | It misses what libraries and running frames hold, and costs a walk of every table for each skipped line. |
| **Run each statement once. Skip those that need the package, and remove every name that they could have reached.** | |

Placeholders guessed. The known hole was `np.random.shuffle(TABLE["a"])`, which left a real list unshuffled. Writing its test showed others of the same kind:
a callback that was never called, `X is None` and `isinstance` on a placeholder, a class that lost its base, and another file's list that was appended to twice, since the top level ran twice.

Now nothing stands in for a value. `_reach.py` rests on one fact: two names can share an object only if some statement mentioned both, or ran code that does. So each statement
joins the names that it mentions into a group, apart from constants, and a skipped statement removes its groups' names from the module. If a group has met another file's mutable object,
or a library with state such as `os` or `random`, its aliases are unknown and the import fails. The read of a removed name is noticed through the file's `__builtins__`, and is
remembered, so `except Exception` cannot turn it into a default. It also keeps `from numpy import round` from falling back to Python's own.

The first version (ea3e3278) scanned a group's functions again at each statement that joined it. A file of 100 tasks that shared `**SETTINGS` took 16 s to import. Now a `def` that calls only
`kiln.task` runs no code, and each function is decoded once. That file of 2,800 lines takes 1 s, against 0.4-0.6 s with no package.

The price is refusing some harmless files. A decorator from a missing package could call its function, so `@click.command()` on a `main` that mentions the tasks loses them.
It assumes that a package changes only what it is given, and `vars(module)` simply lacks the removed names.
[A narrower rule](python-wrong-answers.md) later replaced the groups.

## Images

Mounting a virtual environment does not work: it points at a Python elsewhere, and `kiln image capture` takes gigabytes and misses pyenv.
`crates/python/image` runs in the user's Python, and copies its standard library, the packages, and what `ldd` says they need, to fixed paths.
With numpy and Pillow that is 183 MB, and takes 10 s of processor time once.

Sharing needs two users' images to agree in every file that a task loads. Two builds in different folders were identical. That took three things: bytecode with unchecked hashes,
a fresh process for each package (bytecode depends on what the process compiled before), and storing the folder without times. It has not been tried on two machines.

The SDK travels with the script, so that any image with a Python will do. Compiling it cost each batch about 35 ms of 230, so an image that Kiln makes also has it
compiled, under its hash. `import kiln` avoids asyncio for the same reason.

A lock file that names another file or a local package is refused, since the image would go stale unnoticed. A virtual environment is checked file by file.

## One package in three places

`kiln._host` is the C module in WebAssembly, and plain Python anywhere else. There an object's id is the object itself, so a notebook leaks no table.
`kiln.testing` runs all tasks on one event loop with a virtual clock. Running each child to its end inside `wait` would have been less code, but a parent could never time out a child that polls.
One test script runs the same checks through it and through the client.

## The user's lines after a trap

A missing capability or a limit stops the instance, which cannot be entered again to ask for its frames. Checking capabilities in Python would have changed
the failure's code, and done nothing for limits. Reading CPython's frames from the host would tie the node to one version's layout. So the interpreter tells the host where it is, through `set-backtrace`:
before each host call, write and growth of memory, and every 131,072 steps. It sends only changes. The first try asked for the current thread, and aborted in `write`, where Python has released its lock.

## Against Ray

`bench/python_cook.py` cooks 2,100 new textures and five corrupt files (165 MB in, 406 MB out) on Ray 2.61 and on one node of Kiln, in turn on the same four cores,
and checks that the bytes agree. Ray's start and Kiln's first job are left out. These are medians of three runs of an optimised debug build. **Other work kept the 32 cores
at a load of 80-230, so the times say little, and even processor time is inflated.** [A quiet machine's figures](#on-a-quiet-machine) follow.

| | Seconds | Processor seconds | Target |
|---|---|---|---|
| Ray, cold | 15.7 (3.8-22.1) | 17.5 (13.1-19.0) | |
| Kiln, cold | 14.4 (10.4-15.4) | 22.9 (22.5-23.0) | No more than Ray: **missed** |
| After one edit | 3.6 (2.2-5.1) | 4.2 (3.6-4.5) | 1 s: **missed** |
| A colleague | 2.9 (1.9-4.3) | 1.7 (1.5-1.9) | All 16 batches were reused. The parent and two retries of corrupt files ran. |
| From an edit to a job of five tasks' result | 0.15 (0.08-0.44) | 0.09 | 0.3 s: met in the median |
| 2,000 tiny tasks | 12.1 (11.5-20.2) | 21.9 (16.7-22.5) | 4 ms each: **missed here**, at 8-11 |
| A cluster's first job, which compiles the interpreter and stores the image | 4.8 (4.6-11.3) | 11.7 | |

Apart from the conversion that they share, Ray's cook has 15 lines and the example 17. Two of those fail the job if every file fails, which Ray's does not do.

- **Cold.** The conversion alone takes 5.5 s. Ray's workers write straight into the output folder. Kiln also uploads, hashes, stores and downloads 570 MB, which
  was 6 s in the node and 2 s in the client, with a flat profile. The rest is starting 18 Pythons through FUSE, and writing in the sandbox.
  The first version took 26.0 s in one run, with batches of 100. Batches of 200, the compiled SDK and shared retries together gave 23.7 s, and lifting files 22.9 s. The first three were not timed apart.
- **After one edit,** a batch of about 130 textures runs, beside two Pythons for the corrupt files, and the client checks 4,200 files. With batches of 100 the job itself took 0.96 s,
  and the command 2.0 s. So the two targets pull the batch size opposite ways. Reusing each item by itself would serve both, but needs a record of reads for each item.
- **The small job** had been measured at 0.35-0.5 s. Each run then read and hashed the 20 MB interpreter. It now goes through the index of unchanged files.
- **A tiny task** still runs in a limit of 22 MiB, against a target of 25 MB. It took 3.2-3.5 ms [before](python-interpreter.md#what-a-tiny-task-costs), on three nodes. It has the same 324 page faults now. Over half of the profile is the kernel, mostly
  in interrupts that flush other cores' TLBs, which are slow on an overloaded virtual machine. That suggests the load and not a regression, but does not prove it.

### On a quiet machine

These are release builds on four cores of an idle machine, three runs in turn: the median, and the range. 13a08163 ran from its wheel, in a new virtual environment. The bytes equalled Ray's each time.

| | e48540d4, s | 13a08163, s | Processor seconds of each |
|---|---|---|---|
| Ray, cold | 3.42 (3.34-3.49) | 3.44 (3.37-3.61) | 12.8; 12.9 |
| Kiln, cold | 8.93 (8.44-9.03) | 6.38 (6.13-6.80) | 26.7; 18.8 |
| After one edit | 1.41 (1.33-1.43) | 1.37 (1.33-1.65) | 3.3; 2.2 |
| A colleague | 1.18 (1.17-1.27) | 1.04 (1.03-1.11) | 2.3; 1.2 |
| From an edit to a small job's result | 0.07 | 0.06 | 0.10; 0.08 |
| 2,000 tiny tasks | 5.59 (5.53-6.01) | 5.28 (5.10-5.60) | 21.5; 20.4 |

**The guess about the load was wrong:** a tiny task took 10 ms on a quiet machine. [python-speed](python-speed.md) finds the cause, and has later figures.
