# A command that waited through an upgrade failed with `no_quorum`

**Found** independently, at bdb6977.

**How it showed.** It waited out its timeout, and told the user to start nodes that were up.

**Cause.** Only the first probe took another wire version as final.

**Fix.** If a client's search for leaders is turned away for its version or its credential, it asks all contacts. If none lets it in, that
is the call's error, for the store's calls too.

**Test.** `a_client_that_every_node_turns_away_says_why_without_waiting` in `crates/shard/tests/shard/links.rs`, which fails without the
fix. The script holds.
