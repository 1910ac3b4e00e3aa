# A farm that grew from three machines kept three replicas, and stopped if one restarted while another was away

**Found** independently, at bdb6977.

**How it showed.** Four of five machines were up, and the shard had no leader.

**Cause.** Nothing raised a shard's number of replicas.

**Fix.** With `adds_fourth_replica` set, a leader adds a fourth once that can have a machine of its own. It gives the fourth up when a
replica is drained or dies and no spare machine is left, or such a farm could never replace a machine or shrink again. Four replicas cost [what they always did](../recovery.md#doing-without-one).

**Test.** `a_shard_that_is_given_a_fourth_machine_can_restart_one_while_another_is_away` and `a_fourth_replica_is_given_up_when_a_machine_is_drained_or_dies` in
`crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script held while `plan` set that by default.

**Later.** That was off by default, because a shard that lost two of its four [could not be recovered](fourth-replica-makes-two-deaths-fatal.md). Now it can, and `plan`
sets it again. `force-recover` tells the two that are left to give up the same one of the others. They take it to grant every vote and hold every entry, so any
two of the other three are a quorum, and their leader removes it by an ordinary change of members. Each such quorum meets every other, and every true majority,
so no commit is lost and no file is rewritten. What it costs: a grown farm that loses a first machine and the fourth replica's within 45 s stops until one returns
or it is forced, as a farm that was planned on four does. Forcing both halves of a split shard would make two. The wire format changes.
The tests are `any_two_of_four_can_be_forced_to_recover_and_lose_nothing` and `no_voter_is_given_up_*` in `crates/consensus/tests/group/four.rs`, and
`a_shard_that_loses_two_of_its_four_*` in `crates/cli/tests/cluster/quorum.rs`. The first and the last were seen to fail with the fix switched off. The script and its control hold, and so do those for the two deaths.
