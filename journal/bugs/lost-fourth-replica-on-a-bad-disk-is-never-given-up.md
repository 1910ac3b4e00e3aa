# A fourth replica that was lost on a disk that could not be written was never given up

**Found** independently, at caaf656.

**How it showed.** `drain` of its node never returned, and one more stop halted the shard.

**Cause.** A node that had lost its replica was always asked to make another, however long it had failed to.

**Fix.** After 45 s it is given up like a dead one.

**Test.** `a_fourth_replica_that_is_lost_is_given_up_*` in `crates/consensus/tests/group/growing.rs`. It was seen to fail without the fix. The script and its control hold.
