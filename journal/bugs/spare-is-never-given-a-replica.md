# Commits stay in one rack beside a sound spare

**Found** by independent testing of [commits in two racks](../two-racks.md), on real processes.

**How it showed.** On two machines that named no racks, the node with the second machine's replica died, and a later pin was lost with the first machine.
With named racks, a replacement that died as it caught up stalled the shard for 15 s, and no third node was then tried.

**Cause.** Only named racks had spares. And the entry that added the dead newcomer waited for a spare, which could be given a replica only after that entry.

**Fix.** Other machines are spares if no other rack has any. While a change of members is uncommitted, no spare is waited for, and a newcomer that is down makes way for one at once.

**Still open.** What is logged before the dead newcomer has been dropped commits in one rack, since openraft allows one uncommitted change at a time. The next newcomer is then sent it.

**Tests.** `a_commit_waits_for_a_new_replica_if_the_smaller_machine_is_up_and_its_replica_is_not` and `another_spare_soon_takes_the_place_of_a_newcomer_that_dies`.
