# `restore --credential` could not fill an emptied cluster

**Found** by independent testing of backups. It was a known issue, with no cause.

**How it showed.** The restore said that the node had yet to hear from shard 0.

**Cause.** Nodes with no shards answer only a client that proves that it has the authority's key, and only the folder's own credential was endorsed with it. A local cluster was also awaited with the folder's credential, which might be the revoked one.

**Fix.** A restore endorses whichever operator's credential it is given, and awaits the nodes with that.

**Test.** `credentials_that_an_operator_keeps_do_not_include_those_that_a_node_knows_to_be_revoked` in `crates/cli/tests/cluster/team/revoked.rs`.
