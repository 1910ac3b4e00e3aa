# A farm that had grown from three machines was lost if one of those and the newest died together

**Found** independently, at fd477b3, in the fix for [three replicas for life](k16-three-replicas-for-life.md).

**How it showed.** Two of four replicas were left, which a forced recovery refuses. With three replicas nothing would have stopped.

**Cause.** The fourth replica went to the first machine that joined, however unsteady.

**Fix.** That default is undone: `plan` no longer sets `adds_fourth_replica`. A shard that is lost is worse than one that stops until it is forced to recover.

**Test.** `a_plan_leaves_a_shard_of_three_replicas_as_it_is` in `crates/cli/tests/cluster/strangers/faraway.rs`. It was not run without the fix. The script holds; its control was not run.

**Later.** Two of four [can now be forced to recover](k16-three-replicas-for-life.md), so the default is back, and that test has been turned round.
