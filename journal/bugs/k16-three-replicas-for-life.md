# A farm that grew from three machines kept three replicas, and stopped if one restarted while another was away

**Found** independently, at bdb6977.

**How it showed.** Four of five machines were up, and the shard had no leader.

**Cause.** Nothing raised a shard's number of replicas.

**Fix.** In part. With `adds_fourth_replica` set, a leader adds a fourth once that can have a machine of its own. It gives the fourth up when a
replica is drained or dies and no spare machine is left, or such a farm could never replace a machine or shrink again. Four replicas cost [what they always did](../recovery.md#doing-without-one).

**Test.** `a_shard_that_is_given_a_fourth_machine_can_restart_one_while_another_is_away` and `a_fourth_replica_is_given_up_when_a_machine_is_drained_or_dies` in
`crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script held while `plan` set that by default.

**Still open.** It is off by default, because [that caused a worse bug](fourth-replica-makes-two-deaths-fatal.md), so the script shows the bug again. What is left to try is a forced
recovery from two replicas of four. Those hold every commit between them, but Raft's members would have to be rewritten without a quorum.
