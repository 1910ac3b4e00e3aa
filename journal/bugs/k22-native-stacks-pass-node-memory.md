# Guests that recursed deeply and then waited took a node far past its memory

**Found** by reading, and shown independently at bdb6977.

**How it showed.** 400 such guests grew a node of 64 MiB by 195 MiB.

**Cause.** A guest's native stack was not counted, and the pool kept each stack as large as it had ever been.

**Fix.** Whenever a guest is suspended, the node asks the kernel how much of its stack is in memory, and counts that. It does not count against the
task's limit, since it differs between nodes. A finished guest's stack is given back. That costs a system call at each suspension and at each end,
which was not measured.

That alone made the node grow by 342 MiB, through two older faults. Attempts that waited for memory evicted each other thousands of times a second,
which freed nothing; one that has only its spec is now left alone. And they waited on the guests' threads, which started 400 of those; they now wait
on the bulk runtime.

**Test.** `the_node_counts_a_native_stack_at_its_deepest_and_only_for_the_guest_that_grew_it` in `crates/sandbox/tests/sandbox/wasi.rs`, and
`attempts_that_wait_for_memory_do_not_evict_each_other` in `crates/worker/src/state/tests.rs`. Both failed with the fix switched off. Only the script
shows the threads. It holds, with 83 to 99 MiB, of which 60 are stacks, and so does its control.
