# One late child still filled the memory of a parent that joins in order, if the others failed

**Found** independently, as a gap in [an earlier fix](late-child-fills-its-parents-memory.md).

**How it showed.** A parent of 32 MiB whose 9,000 children returned long errors failed with `memory_limit`.

**Cause.** Only results were dropped and recalled.

**Fix.** Failures are too.

**Test.** `failures_that_come_before_they_are_awaited_do_not_fill_a_parents_memory` in `crates/cli/tests/cluster/memory.rs`. It was not run without
the fix; the script failed then, and now holds.
