# A client that had been suspended reported `no_quorum`

**Found** independently, at bdb6977.

**How it showed.** Commands were stopped for longer than `--timeout`, and one in ten gave up as it woke.

**Cause.** Deadlines ran on while the process did not.

**Fix.** `Patience` (`net/patience.rs`) counts time in steps, and leaves out a stall of over a second. Calls to leaders and the catalog, the
wait for a submit's turn, fetches and shipments use it. Up to 5 s of a join's first poll no longer counts as an outage, so a join can take
that much longer to give up. The last step of a put or a pin still has a plain deadline, but asks at least three times.

**Test.** `a_client_that_was_stopped_for_longer_than_its_patience_goes_on` in `crates/shard/tests/shard/links.rs`, which fails without the
fix. The script holds: all 40 get their result.
