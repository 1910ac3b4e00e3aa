# On a farm in use, a node that lost large packets still kept its tasks

**Found** independently. [A fix](node-that-loses-large-packets-keeps-its-task.md) had left it.

**How it showed.** After 75 s nothing was quarantined, `status` said healthy, and jobs of 4 s had not ended.

**Cause.** Both directions' frames counted as one progress, so any small order hid that the node's own had stopped.

**Fix.** The node's frames are also timed by themselves. That makes [a slow link's quarantine](user-gets-node-on-slow-link-quarantined.md) likelier.

**Test.** `orders_that_arrive_do_not_hide_*` in `crates/shard/tests/shard/sessions.rs`. It was seen to fail without the fix. The script and its control hold.
