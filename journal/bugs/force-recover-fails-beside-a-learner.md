# `force-recover` could not recover a shard from two of four if a lost voter's node had a learner

**Found** independently, in the fix for [three replicas for life](k16-three-replicas-for-life.md).

**How it showed.** Two nodes came back wiped, and the leader put a learner on one. The command then recovered nothing, and the advice was wrong.

**Cause.** The command and the replica both looked the member up by its node, and could find the learner. The advice left out nodes that were up with empty disks.

**Fix.** Both take the voter, and the advice names every voter that is not left.

**Test.** `a_voter_can_be_given_up_although_its_node_has_a_learner_too` in `crates/consensus/tests/group/four.rs`. It was not run without the fix. Only the script shows the command's part, and it holds.
