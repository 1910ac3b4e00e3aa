# A used token and a copy of a disk made the node's credential again

**Found** by a review of invitations. The token has one half of a signing key, and shard 0's log had the other.

**A wrong guess:** that every node would have to learn each invited node's own key. An invitation already ends when all of shard 0's replicas stop, so its half never needed a disk.

**Fix.** The log has only the certificates. The replicas' processes keep the secret in memory, hand it to a restarted one before it becomes a witness, and forget it a minute after its use (`shard/registry/secrets.rs`).

**Cost.** `invite` and `join` each take one more round of calls, and wait up to 2 s for a replica that has just gone silent.

**Test.** `no_disk_has_what_would_make_a_nodes_token_work_again`.

**Not fixed** for pools, nor for invitations that an earlier format logged.
