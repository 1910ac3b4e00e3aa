# `bootstrap` failed in a restored folder that listed a removed node

**Found** by independent testing of the operators' tools.

**How it showed.** It waited for its whole timeout for that node to join.

**Cause.** It waited for every node of the folder, revoked or not.

**Fix.** It leaves out a node whose credential in the folder is revoked, and says so. It has that list as [every client now does](clients-trust-revoked-nodes.md).

**Test.** `bootstrap_does_not_wait_for_a_node_that_has_been_revoked` in `crates/cli/tests/cluster/pools.rs`.
