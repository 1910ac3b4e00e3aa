# An invited node did not inherit `history`, and expired jobs by its own when it led

**Found** independently, at bdb6977.

**How it showed.** A farm was planned with another `history.keep_ms`. An invited node had the default, and went by that once it led.

**Cause.** `invite` left `history` out, and copied the rest from a file that later changes never reach. Each leader expired jobs by its own
file.

**Fix.** Each node says in its hello how long it keeps jobs and their inner objects. The shard stores that, and goes by the longest on its
roster, even that of a node which is down. `kiln status` names the nodes that differ. `invite` and `add-node` take `users`, `store`,
`history` and `canonical_nans` from shard 0's running leader. So a shorter time applies only once every node has it. This changes the hello
and the snapshot.

**Test.** `a_leader_expires_no_job_that_another_node_would_keep` and `a_new_node_keeps_jobs_for_as_long_as_the_running_ones_do` in
`crates/cli/tests/cluster/belonging.rs`. They failed without the fix. The script and its control now hold.

What was left of it [has been fixed since](rest-differing-settings-not-noticed.md).
