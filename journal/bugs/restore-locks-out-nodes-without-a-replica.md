# A restore ended the credentials of planned nodes that had no replica

**Found by** independent testing of restores. The change that ends unknown nodes' credentials had caused it, and it showed on any farm of more than eight nodes, or with `--replicas-on`. Every test of restores had a replica on each node.

**Cause.** The restore spared the nodes that it had asked for their credentials, which are only the shards' first replicas. It also took any folder that awaited a restore for a replacing plan, so a restore that followed an interrupted one ended no unknown node.

**Fix.** It spares the plan's nodes by name, and a plan replaces another only if it has never been bootstrapped.

**Test:** `a_restore_keeps_the_planned_nodes_that_have_no_replica`. The interrupted restore has only the tester's script.
