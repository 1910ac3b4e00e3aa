# A farm whose plan named a transient node first never started

**Found** by independent testing of the operators' tools.

**How it showed.** `bootstrap` failed each time, since a replica was planned on the transient node.

**Cause.** Indexes into the steady nodes were looked up among all nodes.

**Fix.** They are looked up among the steady ones. It costs nothing.

**Test.** `a_plan_puts_no_replica_on_a_transient_node` in `crates/cli/tests/cluster/pools.rs`.
