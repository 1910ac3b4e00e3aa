# Of two drains at once, one said "safe to stop and remove" without moving any data

**Found** independently, at bdb6977.

**How it showed.** Two drains that together named all eight nodes began within milliseconds. One returned, and after the wipe 4 to 9 of 50
pinned objects were lost.

**Cause.** Each counted the nodes once, before it began. With no node in service a pack needs no copies, so none was short.

**Fix.** `drain`, `remove` and `wait` share one test, in `crates/cli/src/operate/safety.rs`. It counts only nodes that have just answered,
and a drain needs three of those in service, or as many as a shard has replicas if that is fewer. A drain also counts again once it has
begun, and undoes itself if too few stay. Both may then be refused. With too many nodes draining, `status` is degraded and `wait` does not
return. The test calls every node twice, which was not measured on a large farm.

**Test.** `a_drain_is_not_safe_once_another_has_taken_every_other_node_out_of_service` in `crates/cli/tests/cluster/safety.rs`. It failed
without the fix. The script and its control now hold.
