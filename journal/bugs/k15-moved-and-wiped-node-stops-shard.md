# A shard had no leader after one node came back empty at a new address and the others restarted

**Found** independently, at bdb6977.

**How it showed.** All three nodes were up, and there was no leader for 50 s.

**Cause.** The restarted replicas had to hear from the third, and knew only its old address. It did not know that it had had a replica.

**Fix.** A node that searches for a leader tells each contact its address. A replica that waits for a peer asks its contacts where that has called from, and probes it there. That is one more
call to each contact every 2 s, while it waits. The wire format changes. The simulation no longer forces a recovery in this case.

**Test.** `a_node_that_has_moved_and_lost_its_disk_is_found_through_a_contact` in `crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script and its control hold.
