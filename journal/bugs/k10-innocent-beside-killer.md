# An innocent task was failed with `kills_nodes` beside a killer on its only node

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** A crash counted against every task on the node, and tasks with no other node met there each time.

**Fix.** After five crashes a task is a *suspect*. A node runs one suspect at a time, whatever their shards, and tells the ledgers that the
others are standing by. A crash does not count against those. A trial ends when the suspect ends or waits for another task, or after ten
minutes. So a suspect starts a second later, or that long for each one ahead of it. The sabotage of the quarantine of crash loops now
switches this off too, since it would spare that scenario's tasks.

**Test.** `a_crash_does_not_count_against_an_attempt_that_is_standing_by` in `crates/ledger/src/tests/restarts.rs`, and
`tasks_under_which_nodes_keep_dying_run_one_at_a_time` in `crates/shard/tests/shard/restarts.rs`. Both were seen to fail with the fix
switched off. It was not tried on real processes.

This fix caused [a bug of its own](rev2core-suspects-run-one-at-a-time.md), and [left two cases](k10-only-node-crashes-task-blamed.md). Those files describe the trials as they are now.
