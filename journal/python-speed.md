# Where Python's time goes

[python-native](python-native.md#against-ray) left three targets missed: the cook of 2,100 textures against Ray, a rebuild after one edit, and a tiny task.
The profiles here are from `perf` on four cores of a machine that other work kept at a load of over 100, so they count processor time and events.
[The last section](#on-a-quiet-machine) has times.

## A tiny task

It took 10 ms on a quiet machine and 4.7 ms on a busy one. Both suspects were innocent: `--memory=512MiB` changed neither the faults nor the time by over 3%,
and the busy machine's figure included `backtrace.c`.

Each task took 320 page faults. About 195 were writes to a page of the snapshot that had been read first. The kernel copies such a page, and then interrupts every core
that runs one of the node's threads, to flush its TLB. That costs little while those threads are waiting for a core, and much when all four run, so **a quieter machine is slower.**
Raising the node's priority on the busy machine took a task to 5.7 ms, and put `smp_call_function_many_cond` at the top of the profile.

| Each step adds to those above | Page faults | TLB flushes that `perf` counted |
|---|---|---|
| Before | 322 | 555-590 |
| Fill the gaps in both allocators before the snapshot, so that new objects share fresh pages | 256 | 470-540 |
| Run a task 20 times before the snapshot, so that Python has already rewritten the SDK's bytecode | 222 | 390-450 |
| Reset up to 1 MiB of a finished guest's pages in place, and not 256 KiB (in a debug node, which had 284 faults before) | 75 | 20-24 |

The last step took 2 ms off each task on the busy machine. Its price is that Wasmtime never frees those pages, and a node has 2,000 places for guests.

| To bound that | Why not |
|---|---|
| Discard a guest's pages ourselves once Wasmtime's count of them passes a limit | A component does not show its memory. A trap's core dump does, but a guest that is cancelled in its start function has none. |
| Sweep idle places by instantiating an empty module in them | By Wasmtime's source, that frees only the pages under the old module's image. |
| **Keep more only on a large node,** so that all places together hold at most a sixteenth of `memory_bytes` | A node of 8 GiB gains nothing, and one of 32 GiB gains it all. |

Filling the gaps raised a task's charge from 22.4 MB to 23.1 MB.

## The cold cook

One run took 21.1 s of processor time. The conversion alone, in one process, took 8.5 s.

| | Processor seconds | |
|---|---|---|
| The user's function | 10.6 | That includes writing its file, and 28,000 page faults in each batch. |
| Starting and ending 19 Pythons | 4.0 | Of 0.2 s each, numpy takes 0.1 and Pillow 0.04. The SDK's own modules take under 10 ms. |
| The runner's work for each item | 1.0 | Folders, renames and lookups |
| FUSE's server, and the sandbox's process 1 | 0.9 | |
| The node stores 585 MB, and serves it again | 2.7 | Hashing 0.45, chunking 0.23, and the rest flat: copies, TLS, page faults |
| The client uploads and downloads | 1.4 | |
| The parent, the ledger and the rest | 0.5 | |

So lookups through FUSE, which were a suspect, are small. Starting Python is the largest part that Ray does not pay, and nearly all of that is the packages' own code.

| Change | Gain by itself |
|---|---|
| glibc keeps freed arrays, through two `MALLOC_` variables | 28,000 page faults in a batch became 6,900, which is about 0.03 s of 0.83. |
| No garbage collection during imports, whose objects are then frozen | A start took 194 ms and not 223, in the lower quartile of 20 each. |
| Failed items run again beside the last batch | One or two Pythons at once, where there were two in a row. That is 0.35 s of each run that has a corrupt file. |

### What stands in the way

Small batches make an edit cheap, and large ones start fewer Pythons. None of these ways out was built.

| | Why not |
|---|---|
| Reuse each item by itself | It would save about 2.5 s of starts, and most of an edit's batch. But one attempt would have to write many results, each with its own key, record of reads and rule of sharing, and a leader writes only what its ledger accepted for a task. |
| Ask whether a batch is stored, and run a missing one as four if the others are | A spawn cannot ask that. A probe that fails would taint a cached parent, and fill `kiln tasks` with failures. |
| A Python that outlives its command | Its imports would be missing from later commands' records. |
| `os._exit` after the last item | It would silently cut short a file that a task left open in a cycle. |

The first edit after a download also reads all 420 MB of outputs once, which takes 1.1 s of processor time. A stamp is trusted only if it was proved while its file was read, and a download reads nothing.

## On a quiet machine

`bench/python_cook.py --cores 4` ran each commit's wheel, in a new virtual environment, on an otherwise idle virtual machine (AMD EPYC). These are the median and the range
of three runs in turn. The bytes equalled Ray's each time. The machine's own speed varied: the conversion alone took from 6.0 to 9.6 processor seconds.

| | ab9847f9, s | 7b64802b, s | Processor seconds of each | Target |
|---|---|---|---|---|
| The conversion alone, with nothing written | 1.91 (1.87-2.08) | 1.95 (1.55-2.77) | 7.1; 6.8 | |
| Ray, cold | 3.42 (3.26-3.82) | 3.08 (2.95-4.07) | 12.6; 11.4 | |
| Kiln, cold | 7.66 (6.96-7.82) | 6.70 (5.28-7.15) | 21.9; 19.7 | Ray's: **missed** |
| After one edit | 1.23 (1.15-1.33) | 1.28 (1.06-1.39) | 2.1; 1.8 | 1 s: **missed** |
| A colleague | 0.93 (0.82-1.13) | 0.66 (0.66-0.71) | 1.1; 0.8 | Every batch was reused. |
| From an edit to a small job's result | 0.06 | 0.05 | 0.08; 0.07 | 0.3 s: met |
| 2,000 tiny tasks | 6.05 (4.97-6.33) | 1.70 (1.38-2.02) | 23.4; 6.0 | 4 ms each: met, at 3.0 (2.4-3.6) |
| Cold, with `--batch 100` | | 7.99 (7.98-8.13) | 24.1 | |
| After one edit, with `--batch 100` | | 0.98 (0.92-1.19) | 1.6 | |

The cold cook's ranges overlap, and Ray was faster beside the new commit too, so its gain is not shown. An edit gained nothing, since the retries had never been on its critical path.
The example also still has 17 lines to Ray's 15. Two of them fail the job if every file fails.

| Median seconds until | Submitted | The first batch began | Half had ended | 90% | The last | Fetched |
|---|---|---|---|---|---|---|
| Cold | 0.43 | 0.53 | 3.88 | 5.37 | 5.43 | 6.70 |
| After one edit | 0.15 | 0.24 | | | 1.13 | 1.28 |

The cold cook has almost no tail. The upload comes before all of its batches, and the download after. So with no other cost at all it would take
0.4 + 1.95 + 1.2 = 3.6 s, which is already more than Ray's 3.1. Matching Ray needs fewer starts, and also outputs that are fetched while other batches run.
Sixteen more batches cost 4.4 processor seconds, or 0.27 s each.
