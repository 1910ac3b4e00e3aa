# A local cluster that gained a node at 127.0.0.1 was degraded for good, and `wait` never returned

**Found** independently, in the fix for [replicas that share a machine](operator-replicas-share-a-machine.md).

**How it showed.** "shard 0 would stop without localhost", although all four nodes were on it.

**Cause.** `up` calls its machine `localhost`, and `invite` named the new node's after its address. So there seemed to be two.

**Fix.** A node that joins a local cluster at a loopback address is on `localhost` too.

**Test.** `a_node_that_is_added_to_a_local_cluster_on_loopback_is_on_the_same_machine` in `crates/cli/tests/cluster/belonging.rs`. It failed
without the fix. The script and its control now hold.
