# Rot in a leader's snapshot stopped its shard when it began to replace a dead replica

**Found** independently, at 17a8669.

**How it showed.** The leader stopped on a bad checksum, which left two of four.

**Cause.** A snapshot that could not be read was fatal, though the state was whole in memory.

**Fix.** The replica writes the snapshot again. It applies nothing meanwhile, and still stops if there is no room for it.

**Test.** `a_leader_whose_snapshot_has_rotted_writes_it_again_for_a_new_replica` in `crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script and its control hold.
