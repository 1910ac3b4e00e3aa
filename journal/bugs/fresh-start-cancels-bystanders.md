# A fresh start cancels running children that need nothing lost

**Found** while [fresh starts](../fresh-starts.md) were designed. It is still open.

**How it shows.** Those children run again under new ids, and a client that waits for an old id is told `cancelled`. The job's result is right.

**Cause.** The ledger cannot see which arguments link to the lost packs.

**What was weighed.** Children with no objects or tasks in their arguments could be spared. But a parent learns of a fresh start as one number, so it would need a list of exceptions that has no bound. That has not been built.

**Test.** `a_fresh_start_spares_a_running_child_that_needs_nothing_lost`, which is expected to fail.
