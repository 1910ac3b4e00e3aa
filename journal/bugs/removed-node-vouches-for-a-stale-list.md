# A removed node let a revoked operator back in

**Found** by independent testing of credentials, at de893528.

**How it showed.** A node was cut off and removed, but ran on, and so missed a revocation. With shard 0 down, a node with an empty disk took its list for current, and passed that on. Their shard served the revoked operator.

**Cause.** `revoke` may succeed once every node on shard 0's roster knows or doubts. That is sound only if no node off the roster can end a doubt, and any could.

**Fix.** A node vouches for its list only while it has a lease, which a removed node cannot get, and only if it is steady and has had a session with shard 0.
A node that may be off the roster also doubts its own list whenever it has no lease.

Having a node in doubt record the revocation would not do. An empty disk forgets it, and such a node cannot tell whether the caller is revoked, so a revoked operator could revoke anyone.

**Test.** `a_node_that_may_have_been_removed_or_forgotten_vouches_for_no_list` in `crates/cli/tests/cluster/strangers/doubts.rs`.

**Cost.** While shard 0 is away, a node that starts or wakes refuses people unless it reaches a steady node that has a lease, and has run since before shard 0 went. The authority's holder is still let in.
