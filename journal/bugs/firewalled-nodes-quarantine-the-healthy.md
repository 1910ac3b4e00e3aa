# Two nodes that only the leader could dial put every healthy node in quarantine

**Found** independently, in review of the fix for [a half-connected node](k35-half-connected-node-not-named.md), which caused it.

**How it showed.** The healthy nodes each missed half of their partners, and were named. The two behind the firewall stayed in service.

**Cause.** That fix compared only how many nodes each end can dial, and a node behind a firewall can dial all.

**Fix.** A node that misses just half of its partners is blamed only if each of the others reaches those. The two behind the firewall are
not named, as they were not before.

**Test.** `a_node_is_not_blamed_for_peers_that_nobody_else_can_dial` in `crates/worker/src/peer_check.rs`, which tests the rule, and fails
without the fix. The script holds, and so does the first bug's.
