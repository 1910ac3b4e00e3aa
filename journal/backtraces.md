# Files and lines in backtraces

**The problem.** A backtrace had only function names, even for a module with debug information. Inlining made that worse: the
function that panicked was often not among them.

| Option | |
|---|---|
| Wasmtime's own support | It parses DWARF in the node, as a guest traps. DWARF is untrusted, and it describes the module as it was before the rewrite moved its instructions. |
| Offsets in the failure, which a client resolves | Every viewer would need the module, and a safe place to parse it. A parent passes a child's backtrace on as text, and a crashed tool's goes to its standard error. Not built. |
| A child process for each failure | It costs nothing until something fails, but then the node must fetch a module of which it may have only the native code. A guest could start processes by failing. Not built. |
| **A table made in the compiler's process** | That process is already bounded and charged to the module's sender. The table is made on another thread while Cranelift works, and travels with the native code. |

The rewrite keeps no record of what it moved. For a function that has lines, `rewrite/offsets.rs` walks both versions in step.
Wasmtime's address map is generated only for modules that have DWARF, so other modules are compiled exactly as before.

## How much debug information

Only the project's own crates get it. That covers the generic code that they instantiate, but not the insides of other crates.
The project is that of `bench/edit_loop.py`. Each figure is the median of five edits, made in turn, on a machine at a load of 56 to 156.

| `debug` | Module | Pipeline edit: wall; processor time of client, nodes | Costly crate's edit |
|---|---|---|---|
| `false` | 4.8 MB | 2.5 s; 1.6, 2.2 s | 3.3 s; 1.5, 5.4 s |
| `"line-tables-only"` | 8.3 MB | 2.1 s; 1.7, 2.2 s | 4.3 s; 1.6, 6.0 s |
| **`"limited"`** | 9.6 MB | 2.3 s; 1.7, 2.3 s | 4.1 s; 1.6, 5.7 s |

At that load the wall times are mostly noise: they ran from 1.8 to 3.7 s and from 2.7 to 6.1 s. Processor time grows by about 6%.
`"limited"` costs no more time than `"line-tables-only"`, and gives inlined functions their full names.

## What went wrong

With debug information, an incremental build no longer gave the same bytes as a fresh one, so two people with equal sources would
have shared no results. The test that builds a project again in another folder caught it. Only the names section differed:
ThinLTO ends some names with a hash of their codegen unit. `kiln build` now removes those endings.
