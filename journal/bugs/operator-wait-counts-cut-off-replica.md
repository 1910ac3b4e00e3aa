# `wait` counted a replica that was cut off from the others as able to vote

**Found** independently, at bdb6977.

**How it showed.** The operator could reach the replica, so `wait` returned, and the next restart stopped every shard. The error named no
node to reconnect.

**Cause.** Any running follower called itself a voter, and a leader that was cut off called itself the leader for ever.

**Fix.** A replica says if it has heard from no leader, or no quorum, for two seconds, and a leader says when each member last answered. The
survey believes only a leader with a quorum and the latest term. `wait` needs each replica to have answered since its check began, and to
reach every other one. The advice on a lost quorum names a replica that reaches none of the others.

**Test.** `a_replica_that_is_cut_off_gives_a_reason_to_wait_and_so_does_its_leader` in `crates/consensus/tests/group/replacing.rs`. It
failed without the fix. The script and its control now hold. No test cuts only the link between two followers.
