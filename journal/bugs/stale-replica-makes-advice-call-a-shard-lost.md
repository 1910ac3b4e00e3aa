# A replica that was replaced long ago made the advice in an outage say that a lost disk must return

**Found** independently, at d3f51a3.

**How it showed.** "0 of 6 replicas can vote ... At least 1 must return with the disk that it had", of a shard with three replicas that `force-recover` mended at once.

**Cause.** With no leader, `ReplicaSurvey::members` took the union of every replica's list of members.

**Fix.** A replica's status says how far its log had got (`members_as_of`), and the survey goes by the newest list. The status's format changes.

**Test.** `a_replica_that_was_replaced_long_ago_does_not_add_its_members` in `crates/cli/src/operate/replicas.rs`. It fails without the fix. The script now says HELD.
