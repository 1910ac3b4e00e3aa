# One old disk lost every job since a drain, if a shard of three had drained a replica while another was down

**Found** independently.

**How it showed.** b was down while c's replica moved to d. Then a got an old disk and b returned. They elected a leader under the old membership, and d erased the only copy of the commits.

**Cause.** Of the old voters only a and c knew of the change, and c then erased its replica. [The recovery rule](../recovery.md) took that for the one bad disk, when a's was.

**Fix.** A leader finishes a change of voters only once two of those that stay hold the joint membership. It begins one only when they have caught up, and goes back to the old voters if
they do not get it within 5 s. In a shard of four or more, the commit of the joint membership has seen to that already.

**Cost.** A shard of three no longer drains one replica while another is away. The drain waits until that one has returned or been replaced.

**Test.** `an_old_disk_loses_nothing_after_one_of_three_is_drained_*` in `crates/consensus/tests/group/replacing.rs`, seen to fail without the fix. The script and its control hold.

**Second fix.** A new leader still finished any change that it found. So jobs were lost if b died just before the joint membership reached it, and the leader then changed.
To [go back to the old voters](undone-change-and-old-disk-lose-jobs.md) lost jobs in another way, and [a wait of 45 s](stall-makes-a-leader-skip-its-witnesses.md) in two. A leader now stays in the joint
membership until it has the witnesses, or the missing one turns out to have lost its replica. The test has two more stages for that, which lost commits without it, and
`an_old_disk_loses_nothing_however_long_*` lost them with the wait of 45 s. This last form has had no independent test.

**Closed** by [a new design](../membership.md). That form [lost jobs too](half-caught-up-witness-loses-jobs.md), and hung if b never returned. `a_change_ends_although_*` now passes.
