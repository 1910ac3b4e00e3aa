# A task that idle nodes could run waited behind a sibling whose only node was down

**Found** independently, at bdb6977.

**How it showed.** A child of 970 MiB never started on idle nodes of 1000 MiB, behind one of 1020 MiB.

**Cause.** Tasks of similar memory share a queue, and only its first was offered.

**Fix.** A queue also offers the task that needs least memory. If that fits no node, none does. It costs one more index entry for each waiting task,
which was not measured.

**Test.** `a_task_that_fits_no_node_hides_none_that_needs_a_little_less_memory` in `crates/scheduler/src/tests/mod.rs`. Seen to fail on the code
before the fix. The script now holds, and so does its control.
