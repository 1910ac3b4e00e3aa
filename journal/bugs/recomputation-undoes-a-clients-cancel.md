# A recomputation runs a task that a client has cancelled

**Found** independently, by reading [renewals](../renewals.md).

**How it shows.** A client cancels a step. Its grandparent returns without waiting for the step's parent, and its result is then lost. The recomputation starts that parent afresh, and the step runs under a new id.
Nothing that is published below a recomputation is shown, and its result is used only if the handles are the same.

**Cause.** First ids below a recomputation are counted from its own id, not from that of the task it repeats.

**Fix.** They are counted from the original. That needs each spawn's occurrence, and a child that a recomputation only shares kept no mark of that spawn, so a repeated event would count twice, and the cancel
could fall on an equal sibling. The first guess was that the node must send the occurrence. It is enough for the ledger to list what the recomputation's attempt has spawned.

**Test.** `a_clients_cancel_binds_a_recomputation_that_starts_the_tasks_parent_afresh` in `crates/ledger/src/tests/recompute.rs`, which also has equal siblings and a repeated event.
