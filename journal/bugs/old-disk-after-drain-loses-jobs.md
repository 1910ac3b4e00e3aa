# One old disk lost every job since a drain, if a shard of three had drained a replica while another was down

**Found** independently.

**How it showed.** b was down while c's replica moved to d. Then a got an old disk and b returned. They elected a leader under the old membership, and d erased the only copy of the commits.

**Cause.** Of the old voters only a and c knew of the change, and c then erased its replica. [The recovery rule](../recovery.md) took that for the one bad disk, when a's was.

**Fix.** A leader finishes a change of voters only once two of those that stay hold the joint membership. It begins one only when they have caught up, and goes back to the old voters if
they do not get it within 5 s. In a shard of four or more, the commit of the joint membership has seen to that already.

**Cost.** A shard of three no longer drains one replica while another is away. The drain waits until that one has returned or been replaced.

**Test.** `an_old_disk_loses_nothing_after_one_of_three_is_drained_*` in `crates/consensus/tests/group/replacing.rs`, seen to fail without the fix. The script and its control hold.

**Second fix.** A new leader still finished any change that it found. So jobs were lost if b died just before the joint membership reached it, and the leader then changed.
It now stays in the joint membership until it has the two witnesses, for up to 45 s. The test has two more stages for that, and lost commits without it. This was not shown on real processes.

**Still open.** If b stays away for longer, the new leader finishes the change, since nothing can be replaced in a joint membership. An old disk can then lose jobs as before. To go back to the old voters
was tried, and [lost jobs in another way](undone-change-and-old-disk-lose-jobs.md). A change to a, c and d has not been tried. `an_old_disk_loses_nothing_after_a_new_leader_has_given_up_*` is expected to fail.
