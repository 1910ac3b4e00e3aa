# One user's pinned job stopped every restore

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** A job published two folders of 2^63 bytes each, which took a few kilobytes. The backup passed `--check`, and every restore failed with `bad_object`.

**Cause.** All of a batch's objects went into one tree, so that a leader could hold them with one call. Its size overflowed, and any error ended the restore.

**Fix.** There is no such tree: the client's upload holds the objects until after the commit. A batch that fails is [split until the cause is alone](../restore.md).

**Test.** `neither_a_vast_output_nor_a_full_node_nor_a_pin_that_does_not_fit_stops_the_rest` in `crates/cli/tests/cluster/team/restores.rs`.
