# A parent's turns at memory evicted its child for ever

**Found** independently, at 9d1264d. [The fix for restarted parents](ledger-restarted-parent-no-memory.md) caused it.

**How it showed.** A parent and a child of 30 s did not fit on a node together, and small siblings kept waking the parent. The child was evicted every 18 s.

**Cause.** A turn evicted the child at once. The parent was then parked, which ended the turn early, so nothing ever grew.

**Fix.** A turn first waits for the children as it does for other tasks. It evicts them only if they outlast one of at least 40 s, and the next is then twice as long.
So a child loses nothing in about its first two minutes, and any child that ends is at last left long enough. A longer one that cannot share a node with
its parent may still run several times, and a parent whose endless child is in its way acts two minutes late.

**Test.** `a_parents_turns_at_memory_leave_its_child_ever_longer_to_end` in `crates/shard/tests/shard/progress.rs`. Seen to fail without the fix.

**Still open.** A child that runs for over two minutes, and cannot share a node with its parent, may still be run several times. A parent that has been woken may be about to
cancel that child, which may never end otherwise, and only running the parent can tell. So sparing the child would bring back [the hang](ledger-restarted-parent-no-memory.md).
`a_parents_turns_at_memory_never_evict_a_child_that_would_end` is expected to fail.
