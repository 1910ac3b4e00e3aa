# All four replicas stay in one rack of three

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** A farm was planned on four machines of one rack, and two more racks were added. No replica moved, so every job and pin was lost with the first rack.

**Cause.** A replica moved only towards a shard that keeps its *quorum* without any rack. Four replicas in three racks never do.

**Fix.** It also moves out of a rack that could commit alone. Four become two, one and one, so every commit is in two racks, and `force-recover` loses nothing.
With two named racks, the second gets as many as [do not make it vital](revops-spread-makes-new-machine-fatal.md). It then has the log, though perhaps not its last entries.

**Test.** `replicas_leave_a_rack_that_could_commit_alone_even_if_the_shard_would_still_stop_with_it`.
