# A spare node remembered a leader's old address, and the shard stopped when it went to replace a dead replica

**Found** independently. [A fix](copied-node-votes-twice-and-loses-jobs.md) caused it.

**How it showed.** The shard had no quorum, with only one of its three nodes away.

**Cause.** A node kept the claims that it had heard after it lost its replica, and heard no newer ones. The leader took its own old address for a
twin.

**Fix.** A node with no replica forgets its claims, and the leader does not go by them.

**Test.** `a_spare_that_knew_the_leader_at_another_address_*` in `crates/consensus/tests/group/growing.rs`, and its script in `testing/known-bugs/fixed/` at a632d0b4. Both were seen to fail without the fix.
