# 4 GiB, and speed against native

[Performance](figures-at-de893528.md#speed-against-native) has today's table. The figures here are from a busy machine.

## 4 GiB, with cancel within 2 s

**The problem.** One `memory.fill` or `memory.copy` cannot be interrupted, so tasks had 1 GiB. With 4 GiB, a cancelled guest
stopped after 3.9 s.

Wasmtime once split these operations itself, and took that out again (its pull request 14045). Its checks sat between raw
pointers that it did not work out again, and could show a half-made table. Neither can happen if the split is made in
WebAssembly, before compiling: each piece is an ordinary instruction with its own bounds check. Its first attempt also got
overlapping copies wrong (13577), so the tests compare original and rewritten modules at every kind of overlap and trap.

**A second gap** turned up while reading where Wasmtime checks: only as a function, a loop or a bulk operation begins. A guest
that computes on its way *out* of a deep recursion passes no check. One stopped 8.9 s after its cancel, with no more than a page of memory,
and a longer function would have run for minutes. So the rewriting also adds a check wherever a path through a function is too
long. The two changes together make clang's module 0.02% larger, and take 1.1 s.

## NaNs

Canonical NaNs were most of the cost of code that is heavy with floats, and no promise needs them. But x86-64 and Arm give a
NaN different signs, so a result from one is not what the other would compute.

| Option | |
|---|---|
| Key each result by the node that made it | The leader looks for a result before it picks a node, and a parent's result mixes its children's. |
| Keep each job to one architecture | Sound, but half of a mixed farm stands idle. |
| **A job's specs name their NaNs, and a node with other ones taints what it runs** | Keys, records and taint needed no change. A mixed farm reuses less and says so, until it sets `canonical_nans`. |

It was tested with a canonical node standing in for an Arm one, and never on Arm. Where both operands are NaNs, which payload
survives can depend on the compiler's order of operands, so it may change with Wasmtime's version. So native NaNs [name that version too](bugs/k8-nans-after-upgrade.md).

## clang

Each variant compiled the same 14 of ScummVM's files with `-O2`, in turn, outside Kiln and over local files. The profile is
flat: no function has over 1.1%.

| Change | Processor time | |
|---|---|---|
| Fills and copies of up to 32 bytes done in WebAssembly, with the rest of the rewriting | −9%, −11% (two rounds) | **Kept.** It came free with the pieces; Wasmtime leaves the guest's code for each one. |
| No epoch checks at all | −15 to −17% (eight rounds) | The most that cheaper preemption could give. |
| In their place, a flag that is tested in loops and in functions that make calls | −2 to −6% (four) | 123,000 functions still need the test. Only its cost was measured: nothing set the flag. |
| `wasm-opt -O2` (Binaryen 108) | −3 to −4% (four) | 500 processor-seconds more for each tool, and another parser of untrusted input. A tool's author can do it. |
| Keeping 64 MiB of memory between tasks | 0 to −2% (eight) | Too little for the memory. |
| Filling tables eagerly | −1 to +1% (eight) | |
| Huge pages for the code | −2 to +2% (eight) | The guess was 5 to 15%. The virtual machine's own pages may be small. |
| Huge pages for the heap | −3 to +1% (eight) | The kernel has only 4% of the time. |
| Cranelift's inlining | +21%, +26% (two) | Compiling took 415 s and 90 GB, and made 691 MB of code. |

All but the first are against the rewritten module. They were settings of a throwaway runner, so no commit has them.

**Only preemption with no checks at all would come near 1.9x**, and it was not built. It means stopping guests with a signal, which needs
unsafe code inside Wasmtime's handling of traps. The flag would gain a quarter as much, for a second way of keeping promise 4.

## Lookups

A task's first lookup of a path goes to the store, and adds a row to its table of objects; later ones only read that row. The
store's share was about a third of a first lookup, much of it in making ready to fetch nodes that were already in memory. That step is
gone, but its gain was not measured apart. The rest is spread over the component boundary, the gate and the table, with none over a
tenth. A first lookup was then still slower than before there was a table. [It has since been halved](host-calls.md).
