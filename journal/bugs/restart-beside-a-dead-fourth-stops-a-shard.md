# A restart stops a shard that is giving up a dead fourth replica

**Found** by independent testing of a farm's operations.

**How it showed.** One of four nodes died, and another restarted 44 s later. The shard never had a leader again.

**Cause.** The joint membership has a set of three, so a restart needed every answer, even that of the dead replica, which is not in that set.

**Fix.** Each set is [judged by itself](../sparing.md#a-joint-membership-of-four-and-three), once the stalled leader has resigned. That takes about 4 s. Test: `a_replica_restarts_while_a_dead_fourth_is_being_given_up`.

**Still open** for [the commit after it](../sparing.md#what-is-left): `three_replicas_restart_in_the_moment_after` is expected to fail.
