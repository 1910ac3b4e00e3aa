# Tasks that had ended were still counted as waiting

**Found** independently, at f6924c37, by following the manual.

**How it showed.** After five builds with `kiln ninja`, an idle cluster's status said that five tasks waited. Under load, a pool with at most six tasks asked for 36 nodes.

**Cause.** A task was counted under its memory limit, and uncounted under that limit as it is rounded for its queue. The two are equal only for round limits.

**Fix.** Both use the exact limit. With the rounded one, a task could count for a pool whose nodes are a little too small for it.

**Test.** `a_task_no_longer_counts_as_waiting_*` in `crates/scheduler/src/tests/mod.rs`. It was seen to fail without the fix.
