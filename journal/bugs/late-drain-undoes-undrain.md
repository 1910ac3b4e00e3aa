# A late copy of a drain or an undrain could undo a later one

**Found** by reading, as a lead from the late commands to the catalog.

**How it showed.** It was not seen on a running cluster. A replayed call put a drained node back in service, in a test.

**Cause.** The command said nothing of which state it was meant for.

**Fix.** Each member has a count of its drains and undrains. The command names the count that it expects, and the ledger drops it otherwise. A late eviction leaves a node
alone unless it is draining. A step takes up to two more round trips. The formats change.

**Test.** `a_late_copy_of_a_drain_or_an_undrain_undoes_nothing` in `crates/shard/tests/shard/operating.rs`. Seen to fail with the fix switched off.
