# Once the planned machines had all been replaced, no machine could be added

**Found** independently, at bdb6977.

**How it showed.** `invite` and `add-node` said that the operator's own folder was a user's.

**Cause.** New nodes were made from the first node in `cluster.json`, and `remove` deleted that one's configuration.

**Fix.** `remove` keeps the first node's configuration as `first-node.toml`. `force-recover` finds a name by asking the replicas' addresses
who is there, so it knows invited nodes, and cannot vouch for another node after addresses have changed.

**Test.** `a_new_node_starts_from_the_first_ones_configuration_even_once_that_is_removed` in `crates/cli/tests/cluster/belonging.rs`. It
failed without the fix. The script and its control now hold.
