# A silent shard kept the farm's slots idle

**Found** by independent testing of leases. A shard had a backlog when its leader and a follower were paused. Another shard's job then did not run on the idle farm.

**Cause.** Two changes met, before any release. A node took back a late leader's [places](../places.md) when it sent a renewal. But it had also stopped sending renewals to a silent leader, and kept a relayed session with one for ever.
So the slots stayed promised to that shard. An attempt that waited for that shard's permit was likewise kept for ever, and counted as load.

**Fix.** The node looks at the permit whenever a renewal is due, whether or not it sends one. An attempt that has no guest stops counting as load once its shard's lease has ended.

**Tests.** `a_leader_that_falls_silent_loses_its_places_while_its_session_lasts` and `an_attempt_that_cannot_start_for_want_of_a_lease_leaves_its_slot_to_others`.
