# A node with the wrong `shards` led shard 0, and deleted pinned objects

**Found** independently, at bdb6977.

**How it showed.** One node of three restarted with `shards = 1`, won an election, and collected a quarter of 32 pinned objects.

**Cause.** The number of shards was only in each node's own file. The collector on that node saw none of shard 1's pins.

**Fix.** A shard has an identity, which includes the number of shards. It is fixed at the bootstrap, stored in each replica's log, and
announced by each leader. A node with another number runs no replica, is given none and follows no leader, so it reports nothing either. A
node's folder also records its cluster, its name and its shards, and `kiln node` and `--check` refuse a configuration that disagrees. So a
folder can no longer be reused under a new name, or after planning anew. This changes the log's header and the wire.

**Test.** `a_node_with_the_wrong_number_of_shards_runs_no_replica_and_is_given_none` in `crates/consensus/tests/group/identity.rs`,
`a_leader_of_another_bootstrap_or_number_of_shards_is_not_followed` in `crates/protocol/src/leaders.rs`, and
`a_folder_is_refused_to_another_node_another_cluster_or_another_number_of_shards` in `crates/cli/tests/cluster/belonging.rs`. They failed
without the fix. The script and its control now hold.
