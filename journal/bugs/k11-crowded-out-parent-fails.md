# Other users' need for memory could fail a parent

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** Ten evictions failed a parent whose children differ each time, whoever had caused them.

**Fix.** The node says whether it would have spared the attempt if its user had been alone there, and the ledger does not count such an
eviction. The parent goes on starting again until the others leave room.

**Test.** `evictions_that_other_users_cause_fail_no_parent` in `crates/ledger/src/tests/restarts.rs`, which was seen to fail with the fix
switched off, and `an_attempt_is_crowded_out_only_if_its_user_alone_would_fit` in `crates/worker/src/state/tests.rs`. It was not tried on
real processes.

The rest of that known issue was [in the catalog](k11-others-data-fails-a-job.md).
