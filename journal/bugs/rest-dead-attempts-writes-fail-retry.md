# A job that fitted in its quota failed with `over_quota` if its node died
**Found** independently. Its script showed it at 17a8669.

**How it showed.** A task wrote 40 MB under a quota of 56 MB, its node was killed, and the next attempt was refused.

**Cause.** What a superseded attempt wrote was charged until it was collected.

**Fix.** The attempts of a task that only a fault, speculation or another user's memory has made more than one share a *run*, which their packs carry. Only the largest attempt of each run counts. The user's own retries and evictions start a new run, or they would be a way past the quota. At most half a quota is let off, so that the disks can take it. A write that needs more waits for the garbage to be collected, for up to six periods. A refusal is now cached only for the attempt that met it. It costs a field in each pack's entry, and up to 1 MB in each recount.

**Test.** `what_a_lost_attempt_wrote_does_not_count_against_the_next` in `crates/catalog/src/accounts.rs`, and `a_write_that_fits_in_the_quota_outlasts_any_number_of_lost_attempts` in `crates/store/tests/store/quotas.rs`. They were seen to fail with the fix switched off. The script now holds, and so does its control.
