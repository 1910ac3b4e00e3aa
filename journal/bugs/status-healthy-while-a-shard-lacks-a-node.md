# Status said healthy while one shard could not reach a node, and jobs waited for it

**Found** independently, at 59c2720.

**How it showed.** One link was cut, between a worker and shard 1's leader. That shard's jobs that needed its label stayed queued, and status listed it as up, with no problem.

**Cause.** A node counted as up if it had a session with any shard.

**Fix.** Status is degraded, and names the node, the shard and its leader, once a shard has given up a node that is in service for another, or has never heard from it.
A node that others have only introduced to a shard is no longer said to have a shorter `history`. That has no test.

**Test.** `a_node_that_only_one_shard_has_given_up_is_known_to_be_lost_to_it` in `crates/client/src/status.rs`, seen to fail with the fix switched off. The script holds, and so does its control.
Sessions still take no detour, so that shard's jobs wait for the node as for one that is down.
