# A shard that loses its newcomer and one other voter during a drain cannot be forced to recover

**Found** independently. [A fix](old-disk-after-unjoint-change-loses-jobs.md) caused it, and is kept, since without it accepted jobs are lost.

**How it showed.** Three replicas held every commit, but `status` gave no advice or wrong advice, and `force-recover` brought no leader.

**Cause.** In a joint membership, `voter_to_abandon` counts only the old voters, and `advise` counts the old and the new together.

**Still open.** No fix has been tried. Each half should be judged by itself.
[Its script](../../testing/known-bugs/progress/joint-swap-cannot-be-forced) shows it.
