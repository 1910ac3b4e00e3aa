# A disk that fails for a moment stops a shard of three that has a replica away

**Found** by seed 10101969 of the simulation's `faults`.

**How it showed.** One node had just moved. Another's fsync failed for half a second, and its replica then waited for ever for the old address.

**Cause.** A replica that started again within its process doubted its disk as after a real restart, although it still knew all that it had promised.

**Fix.** If a peer is silent, it uses the floor that it remembers. Test: `a_replica_whose_disk_failed_for_a_moment_does_not_wait_for_a_dead_peer`.
