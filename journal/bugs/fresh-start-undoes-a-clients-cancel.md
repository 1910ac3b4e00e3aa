# A fresh start ran a step that a client had cancelled

**Found** by independent testing of de893528.

**How it showed.** A user cancelled `ship`. The binary that it was given was lost and came out differently, so the root started afresh. `ship` ran and published.

**Cause.** A cancel was kept under a hash of the step's arguments, and a fresh start is made just because those differ.

**Fix.** A new child that [cannot be told from a cancelled one](../lookalikes.md) does not run. That covers retries and recomputations, and steps below a parent whose own arguments have changed.

**Test.** `crates/ledger/src/tests/lookalikes.rs`, and the simulation's `restarts` scenario.

**Cost.** After a fresh start or a retry, the job fails if the step cannot be told from other calls. At first those [were cancelled with it](cancel-spreads-to-lookalikes.md).
