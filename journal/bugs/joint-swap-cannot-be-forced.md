# A shard that loses its newcomer and one other voter during a drain cannot be forced to recover

**Found** independently. [A fix](old-disk-after-unjoint-change-loses-jobs.md) caused it, and is kept, since without it accepted jobs are lost.

**How it showed.** Three replicas held every commit, but `status` gave no advice or wrong advice, and `force-recover` brought no leader.

**Cause.** In a joint membership, `voter_to_abandon` counts only the old voters, and `advise` counts the old and the new together.

**Fix.** Both now judge the old voters and the new each by themselves, and a voter is given up only if that leaves a majority in both. So a shard of three in a joint
membership is no longer advised a forcing that cannot help. The replica that leaves may be the one to be elected, and it steps down before it has removed the abandoned voter,
so the others no longer forget that voter when it leads.

**Test.** `a_replacement_that_loses_its_newcomer_and_another_*` in `crates/consensus/tests/group/four.rs` was seen to fail without the last of those changes.
`the_old_and_the_new_voters_*` in `crates/cli/src/operate/quorum.rs` covers the first, and was not run without it. The script and its control hold, but that shows little: on a busy machine it missed the joint membership, and held without the fix too.
