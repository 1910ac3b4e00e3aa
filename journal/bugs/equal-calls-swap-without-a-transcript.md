# Equal calls got each other's children after an upgrade or a retry

**Found** by independent review of [transcripts](../transcripts.md).

**How it showed.** Two branches each cooked an asset and called `stamp()`. After an upgrade, one asset had been stamped 3 s before it was cooked.

**Cause.** Equal calls are numbered in the order in which they are made. Only a transcript keeps that order, and a retry, a reader of `processor()` and a parent of format 10 are not bound by one.

**Fix.** [Each spawn says what woke its parent](../equal-calls.md). Equal calls that may have changed places run again.

**Test.** `crates/ledger/src/tests/equal_calls.rs`, and the simulation's `restarts` scenario.

**Cost.** Four bytes a task. Those children run twice, and their parent starts once more.
