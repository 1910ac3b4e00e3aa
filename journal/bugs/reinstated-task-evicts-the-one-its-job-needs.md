# An endless task that had lost its node evicted the sibling that its job waited for, for good

**Found** independently, at 463b484. [The fix for restarted leaves](ledger-restarted-parent-no-memory.md) caused it.

**How it showed.** A root raced a child of 100 s against an endless one, whose node died. That one took the other's memory, and the job never ended.

**Cause.** A task that was evicted for a reinstated one had no way to get memory back.

**Fix.** It is displaced too, and waits about four times as long as that one did before it is reinstated. The first wait is now two minutes, not one. So after a fault,
long siblings that find no room anywhere may evict each other a few times, ever more seldom. There is a new attempt event.

**Test.** `a_leaf_that_is_evicted_for_an_endless_restarted_sibling_gets_its_memory_back` in `crates/shard/tests/shard/progress.rs`. Seen to fail without the fix.
The script's child now ends within the first wait, so only this test shows the eviction being undone.
