# A deadline counted the time in which its shard had no leader
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** A job of 3 s failed its deadline of 30 s after two of four replicas had been paused for 35 s.

**Cause.** Deadlines, builds' leases and timed pins ran on the shard's clock, which counts elections on purpose, so that parents' timers are not late.

**Fix.** They run on [led time](../led-time.md).

**Test.** `an_outage_takes_two_seconds_from_a_lease_and_from_a_deadline` and `an_outage_takes_only_seconds_from_a_timed_pin` in `crates/ledger/src/tests/`.
