# Without a quorum, users were told to start a node that was running

**Found** independently, at bdb6977.

**How it showed.** An operator got the documented advice, and a user was told that a disk must return.

**Cause.** A restarted node refuses users until it has heard from shard 0, and the survey took that for silence.

**Fix.** Such a node counts as recovering. If every node in reach refuses, the user is told to ask an operator.

**Test.** `a_user_is_given_the_same_way_out_of_a_lost_quorum_as_an_operator` in `crates/cli/tests/cluster/addresses.rs`. It failed without
the fix. The script and its control now hold.
