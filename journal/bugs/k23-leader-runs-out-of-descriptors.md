# A leader of 6,000 nodes held 19,000 of its 20,000 descriptors

**Found** in [a run of that size](../six-thousand.md#descriptors).

**How it showed.** Sessions took 12,000. Most of the rest were connections that had carried one call, and stayed open for five minutes.

**Cause.** A node accepted connections until its descriptors ran out, even if they were idle. And every node asked a leader directly where the reuse store's hosts were.

**Fix.** Past three quarters of its limit, a node closes one idle connection for each that it accepts, the longest idle first. Sessions, and connections with a call under way, stay, and nobody is refused.
In a cluster of over 2,000 nodes the question about hosts goes through a relay. The cost, only when short, is a new handshake for the next call, and a retry for one that crosses the closing.

**Test.** `a_node_that_is_short_of_descriptors_closes_idle_connections_and_no_others` in `crates/net/tests/net.rs`, seen to fail with the fix switched off. The relay's part has no test, and nothing was run with thousands of nodes.
A leader still needs two descriptors for each node, for each shard that it leads.
