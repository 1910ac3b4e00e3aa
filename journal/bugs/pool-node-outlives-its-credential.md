# A pool's node worked on after its credential had expired

**Found** by independent testing of credentials, at de893528.

**How it showed.** A minute after its operator's credential had expired, the node was given another user's new task and read their new upload.

**Cause.** Nodes' connections outlast expiry, so that `renew` can reach them. A pool's node is never renewed, but was treated alike.

**Fix.** The guard that breaks a revoked peer's connections also breaks those of a pool's node that has expired, whichever end dialled. It looks at the clock on each read and write.

**Test.** `a_pools_node_is_shut_out_when_its_operator_expires` in `crates/cli/tests/cluster/pools.rs`.
The script `pool-node-works-on-after-its-operator-expires` had an operator without the authority's key make the pool, which is [now refused](operator-makes-a-node-unaudited.md).
Its replacement differs in one command: it runs `add-pool` beside that key, with the temporary operator's `--credential`. Its times and checks are the same.

**Cost.** One reading of the clock for each read or write on such a connection, which was not measured.
