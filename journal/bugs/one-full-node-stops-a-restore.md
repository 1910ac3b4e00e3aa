# One full node stopped a restore, which blamed the quorum

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** With one of three nodes full, a restore waited out its timeout and said that shard 0 had no leader. No pin came back.

**Cause.** A segment of restored jobs needed three copies, and the leader answered any failure to write it with `NotLeader`.

**Fix.** Such a segment needs only to be durable, like an upload, and repair adds its third copy. A failure is given as the reason for those jobs, and [stops nothing else](../restore.md).

**Test.** `neither_a_vast_output_nor_a_full_node_nor_a_pin_that_does_not_fit_stops_the_rest` in `crates/cli/tests/cluster/team/restores.rs`.
