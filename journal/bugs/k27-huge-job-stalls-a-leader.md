# One user's huge job stalls a leader

**Found** independently, at bdb6977. See [large cancels](../large-cancels.md) and [restarts](../restarts.md).

**Still open.** No fix has been tried. A job that leaves the ledger is freed on another thread. But a job's tasks are one table, which is copied whole if one
changes while a snapshot is being written, and is decoded whole at a restart. `a_change_to_one_task_during_a_snapshot_copies_no_other` in
`crates/ledger/src/tests/bounds.rs` shows the first, and is expected to fail.
