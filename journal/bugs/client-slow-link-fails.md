# A large put or get failed over a slow link

**Found** independently, at bdb6977.

**How it showed.** A put failed at 50 Mbit/s or less and a get at 10, with the link full all the while.

**Cause.** Timeouts counted the time that a call queued behind the client's own bytes. Such calls also looked slow, and were repeated to
further nodes.

**Fix.** A bulk connection notes when data is moving with more to come (`net/links.rs`). A client's timeouts for a call, a fetch and a
commit begin anew while that is so of their peer. While it is so of two peers, the client's own link is the likely bottleneck, and no
further node is asked in their place. So a client with a full link is slower to go round a slow node. Nodes' transfers are as they were.

**Test.** `a_put_over_a_slow_link_outlasts_every_timeout_and_sends_only_its_copies` and `a_read_over_a_slow_link_outlasts_its_patience` in
`crates/store/tests/store/links.rs`, which fail without the fix. The script holds, in 98 s, of which its get needs 84 at the link's rate.
