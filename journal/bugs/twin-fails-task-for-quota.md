# A speculative attempt could fail a task that would have fitted in its quota

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** A twin writes everything a second time, and its `over_quota` was accepted although the other attempt was still running.

**Fix.** While both are live, that failure ends only the attempt that reports it.

**Test.** `a_task_does_not_fail_for_what_its_speculative_twin_has_written` in `crates/ledger/src/tests/restarts.rs`. It was seen to fail
with the fix switched off.

What the superseded attempt wrote [no longer counts against the one that is left](rest-dead-attempts-writes-fail-retry.md).
