# A task was handed back for ever if the compiler died of its module on every node

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** A compiler that is killed, stalls, or is refused memory by its machine may be the machine's fault. So the attempt was released,
which counts nothing.

**Fix.** A node that can compile a harmless module reports such a death. The task then goes first to nodes that it has not tried. It fails
with `bad_module` once those attempts have taken ten minutes, and it has tried 16 nodes or all that could run it.

**Test.** `a_task_fails_once_the_compiler_has_kept_dying_of_its_module_on_every_node` in `crates/ledger/src/tests/restarts.rs`, which was
seen to fail with the fix switched off, and the last cases in `crates/sandbox/tests/compiler.rs`. It was not tried on real processes.
