# A parent that always spawned the same children failed for spawning different ones

**Found** independently, at bdb6977.

**How it showed.** Parents of 30 steps, on nodes that were short of memory, failed with `memory_limit` just after their tenth step.

**Cause.** An eviction counted as wasted if the attempt had not yet spawned all its earlier children again. One that is evicted as it starts
has spawned none.

**Fix.** A child that is spawned beside orphans is *doubtful*. An eviction is wasted only if the attempt has such a child, and the count
starts again whenever a later attempt reattaches to one. So a parent that gets further each time never fails, even if it also leaves an
orphan each time.

**Test.** `a_parent_that_gets_further_each_time_is_not_failed_for_its_evictions` in `crates/ledger/src/tests/restarts.rs`. It was seen to
fail with the fix switched off. The script now holds, and so does its control.
