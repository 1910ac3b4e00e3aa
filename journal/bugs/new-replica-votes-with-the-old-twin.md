# A new replica knew no claims, led with an old twin of a moved node, and joined jobs were lost

**Found** independently, as a gap in [an earlier fix](copied-node-votes-twice-and-loses-jobs.md). It was there at d3f51a3.

**How it showed.** A node was copied while its old machine stood still, and another was later started with an empty folder. When the old machine woke
in a partition with that one, two leaders served, and five joined jobs were lost.

**Cause.** Only a replica that recovered took over its peers' claims. One that a leader made had none.

**Fix.** The request that makes a replica carries the leader's claims. The wire format changed.

**Test.** `a_twin_that_missed_being_displaced_makes_no_quorum_with_a_new_replica` in `crates/consensus/tests/group/bad_disks.rs`. It was seen to fail
without the fix. The script, in `testing/known-bugs/fixed/` at a632d0b4, now holds.
