# `remove` could not keep out a transient node that had been down for 15 s

**Found** by independent testing of the operators' tools.

**How it showed.** `remove` said that the cluster had no such node. When the machine next started, it was in service again.

**Cause.** `remove` looked for the name in the rosters, the pools and its own folder, but not in the registry. Nor did the registry have a planned node.

**Fix.** `remove` asks the registry about any other name. The registry does not list planned nodes, so one of those must still be removed from the folder where it was planned.

**Cost.** Removing a node that has been removed already now succeeds. A name that the cluster never had still fails.

**Test.** `a_transient_node_that_has_been_forgotten_can_be_removed` in `crates/cli/tests/cluster/pools.rs`.
