# Embedding and preempting guests

**The problem.** A task must start in far less than a millisecond (`tiny` is 20,000 empty ones), wait
for children without a slot or a thread, and stop within 2 s whatever it does. Meanwhile 1,000 nodes
must fit on one machine.

The figures marked *early* come from short experiments before Kiln was written. The rest come from
`cargo bench -p kiln-sandbox`, with a fake node, on a 32-core virtual machine that was busy with other
work (load average 60 to 125). So they are processor time unless they say otherwise, each is one run,
and repeats differed by up to 2x. Trust the ratios within a table.

## The boundary

| *Early*, Wasmtime 48 | Raw core ABI | Component, sync imports | Component, native async |
|---|---|---|---|
| Instantiate, call, drop | 33 µs | 42 µs | 43 µs |
| One host call | 7 ns | 166 ns | 167 ns |
| `join_all` of 20,000 | 42 ms | 58 ms | 372 ms |
| `join_all` of 120,000 | 0.30 s | 0.34 s | fails; 80,000 take 5 s |

**Chosen: components with sync imports**, a batched `wait`, and a small executor in the SDK. The raw
ABI is a little faster but has no typed, versioned interface; native async was quadratic. As built, a
child costs 71 µs to spawn, run and join among 20,000, and 70 µs among 200,000, the fake node included.
Wasmer had no timeouts, WAMR cannot time out a start function, and wasmi interprets (not run).

**Handles are plain indices** into a table that the node keeps for each attempt, and not component
resources. Every index in range is something that the guest was granted, so forging is a bounds check,
and a handle can sit inside any Serde value. Resources are refused outright, because Wasmtime keeps
them in tables that the limit on memory does not see. For the same reason the handle table, and results
that a parent never joins, count as the guest's memory.

**Modules are checked without compiling**, against the WIT file itself: 12 to 23 ms for a 0.9 MB guest,
where compiling takes 1.3 to 1.8 s.

## Starting a guest

| Allocator | An empty task | 4 at once | Mappings, idle and with 2,000 waiting | Left by each when they end |
|---|---|---|---|---|
| On demand | 82 µs | 114 µs | 893, 12,292 | 14 KiB |
| Pool, pages given back | 67 µs | 68 µs | 8,887, 16,487 | 26 KiB |
| **Pool, up to 256 KiB of dirty pages reset in place** | 29 µs | 32 µs | 8,887, 16,487 | 42 KiB |
| Pool, up to 4 MiB | 44 µs | 40 µs | 8,887, 16,487 | 42 KiB |

The benchmark has two pools of 2,048 in one process; a waiting guest takes about 41 KiB. The pool gains
little until pages are reset in place, which needs Linux 6.7's `PAGEMAP_SCAN`; older kernels get the
second row. Its price is two mappings a place and about 12 ms at a node's first load, so it is made only
then, and memory that a burst of waiting parents leaves behind.

**The start** must be read just before the first instruction, but instantiation both allocates and runs
start functions. A store therefore begins with its epoch deadline already passed. Every function checks
the epoch on entry, so the first epoch callback *is* the start, wherever the first instruction lies.

## Preemption

| *Early*, time against native | None | Epochs | Fuel |
|---|---|---|---|
| deflate | 1.27 | 1.35 | 1.33 |
| recursive calls | 1.80 | 1.94 | 2.95 |
| f32 matrix multiply, `+simd128` | 1.8 | 4.6 | 5.0 |

**Chosen: epochs**, of 4 ms. A guest yields at each one and then asks its host, which may hold it or stop
it. A spinning guest stopped in 3.9 ms (median of 200) and 10.6 ms at worst, by the clock. The ticker
parks when no guest is executing: an idle second costs about 0.2 ms. (*Early*: 1,000 tickers that never
paused would use 3 cores.)

Guests have their own threads, niced by 10, started only when all are busy and ended when idle. A Tokio
runtime would start them all at once. *Early*, with 100 spinning guests on a shared runtime, a 1 ms timer
took over 500 ms. Now it takes 2.1 ms (median, with Tokio's rounding) and 10 ms at worst.

One `memory.fill` cannot be interrupted (*early*: 0.6 s for 1 GiB, 4 to 6 s for 4 GB), so at first no guest got
over 1 GiB. [That has changed](native-speed.md), and so have canonical NaNs and [compiling](compiling.md).

## Determinism

A reused result must be what any node would compute, so NaNs are canonical, and relaxed SIMD and threads
are refused. *Early*, that took the SIMD multiply from 4.6x to 4.9x, and a scalar one from 9.1x to 14.5x;
guests are built with `+simd128`.

## Compiling

*Early*: compiling left 35 to 49 MB resident, and `deserialize` accepted a file with 100 bytes flipped.
So a subprocess compiles, into a folder that a machine's nodes share, and the code is hashed before it is
mapped. The first plan was a lock round reading and compiling, but a paused node would then hold up its
whole machine. Instead files are named by their hash and never change, so readers take no lock. The lock
only picks who compiles, and every 5 s one more node may try.

## Reading

`read` returns a list of pieces, which the SDK's reader lends out as they are, so bytes are copied once.

| The SDK asks for up to | 1 MiB of a long read | A task that reads 1 MiB |
|---|---|---|
| 1 MiB | 305 µs | 640 µs |
| **256 KiB** | 280 µs | 339 µs |

The guess that fewer, larger calls would win was wrong. The likely reason is that a short task pays a
page fault for each fresh page of its buffer. This was measured without a real store behind the calls.

## What failed

- A task's own name was missing from its backtrace: an async body is inlined into the executor. The macro
  now polls it through a frame that has its name and is never inlined.
- Rust's second stack, in linear memory, overflows as an out-of-bounds access. The faulting address tells
  the two apart, but a bulk copy gives none, so a very deep backtrace counts as well. One huge frame can
  still be reported as a trap, and the message says so.
- Summing bytes in a plain loop took 2.4 ms a MiB, eight times the read itself. It was first taken for
  the cost of reading. Tight loops are where guests are slowest.
- Flipping bytes alone was a weak fuzzer: of 2,000 modules 1,822 were refused, and none gave the host a
  bad pointer. Some cases now keep the module valid and change its pointers.
