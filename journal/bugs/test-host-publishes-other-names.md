# `cargo test` gave a job other outputs than a cluster does

**Found** independently, at 17a8669.

**How it showed.** Of two children with one name, the last to end won. A name stayed although its task's parent was cancelled.

**Cause.** The test host added each task's names to one map as it ended.

**Fix.** It keeps them with their task, and walks the tree of tasks as the ledger does.

**Test.** `names_are_those_that_a_cluster_would_give` in `testing/guests/probes/src/rules.rs` failed without the fix. The script holds, with its
trigger and without.
