# One user's huge job stalls a leader

**Found** independently, at bdb6977. See [large cancels](../large-cancels.md) and [restarts](../restarts.md).

**Fix.** A job's tasks were one table, which was copied whole if one changed while a snapshot was being written. They are now [in pages](../million-tasks.md).
The test is `a_change_to_one_task_during_a_snapshot_copies_no_other` in `crates/ledger/src/tests/bounds.rs`.
