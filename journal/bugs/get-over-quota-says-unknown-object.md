# `kiln get` called a small inner result unknown if its user was over quota
**Found** independently, at 17a8669.

**How it showed.** The same handle could be fetched once the quota had been raised.

**Cause.** Such a result is in the ledger. Naming it writes a pack at the asker's expense, and a refusal was reported as "absent".

**Fix.** If it cannot be named, the leader sends its bytes. `get` and `submit` use those, and `pin` fails with the real reason.

**Test.** `a_small_inner_result_of_an_old_job_can_be_fetched_even_over_quota` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
