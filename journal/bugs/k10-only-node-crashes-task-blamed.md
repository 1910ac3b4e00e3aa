# A task that only slept failed with `kills_nodes` when the cluster's only node kept crashing

**Found** independently, at bdb6977.

**How it showed.** The node was killed twelve times while a task slept. By reading, a task also failed if one new task after another killed its only
node.

**Cause.** Only a leader's quarantine kept a crashing node idle, for just 10 s if it was the last resort, and a leader that restarts with the node
counts no restarts. And a suspect ran beside tasks that were not yet suspects.

**Fix.** A crash counts against a suspect only once its node has said that the trial has begun. The node first stays up without it: for 2.3 s after
five crashes, and four times as long after each further one, up to ten minutes. The last trial has the node to itself. So a real killer with only one
node takes about 13 minutes to fail, not one. A node that stays up for over ten minutes each time still cannot be told from a killer, and a suspect
that outlasts its ten minutes alone is blamed for whatever comes after, as the guarantees say.

**Test.** `a_task_does_not_fail_because_one_new_task_after_another_kills_its_node` in `crates/ledger/src/tests/restarts.rs` was expected to fail, and
passes. `suspects_run_side_by_side_once_their_node_has_stayed_up` and `a_suspect_that_one_more_crash_would_fail_runs_beside_nothing` in
`crates/shard/tests/shard/suspects.rs` failed with the fix switched off. The two tests of a real killer now begin its trials, as a node does. The
script holds, with its trigger and without.

**Second fix.** The last trial no longer has the node to itself. From the tenth crash on, a suspect is not blamed if another was on trial beside it, or if any task ran beside it
on its only node, however long the trial has lasted. So a real killer that is never alone on its only node can crash it twenty times, ten minutes apart, before it fails.
`a_suspect_does_not_fail_if_its_only_node_dies_as_soon_as_another_task_starts` in `crates/shard/tests/shard/suspects.rs` failed without the fix. There is a new attempt event.

**Third fix.** A suspect still failed if a new task killed the node of its last trial too. [It is now blamed only when alone](../blame.md).
A node that crashes by itself only when the task runs gives just the record that a killer gives, and is an assumption of the guarantees.
