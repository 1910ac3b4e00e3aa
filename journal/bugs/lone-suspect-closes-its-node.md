# A lone suspect closes its node while its shard has no leader, and one that joined first never failed

**Found** independently, by reading [the rule for blame](../blame.md).

**A killer that joins.** A suspect's time alone ended as soon as it waited for a task, even for a child that had ended long before. So on a busy node a parent that kills after its joins always had company,
and never failed. At b2310fb it failed at its tenth crash. A wait now ends that time only once the leader has answered the suspect's spawns and watches.
The test is `a_task_that_joins_a_finished_child_before_it_kills_a_busy_node_fails` in `crates/shard/tests/shard/suspects.rs`.

**Retries.** A task with ten crashes or more had a node cleared for each attempt, and `retries` has no limit. So one that failed at once could interrupt every other user's tasks without end.
An attempt that fails by itself now takes the count back to nine. A killer still fails, since its retries run out. The test is `a_suspect_cannot_have_a_node_cleared_for_each_of_its_retries` in the ledger.

**Still open.** No task starts beside a lone suspect until its ledger has heard of that. While that shard has no leader, the node hands back every other shard's tasks. They go elsewhere if they can, and none fails.
At b2310fb they started after a second, and the suspect could be blamed for what they did. It takes a task under which nine nodes in a row have died.
`a_lone_suspect_whose_shard_has_no_leader_does_not_close_its_node_to_other_shards` in `crates/worker/src/state/tests.rs` is expected to fail.

**A fix that was rejected, unbuilt.** The node could open once its lease had lapsed, if each new leader took every suspect to have had company. But a killer that takes its shard's leader or quorum
down with its node, as on a farm of one or two, would then never fail. A new leader cannot tell that crash from one after a long outage without the node's word. So the node would have to note the company on its disk,
and a leader would have to wait for its return before it failed the task.
