# Each task that published a part of one free result was charged for all of it
**Found** independently, in the fix of [rest-returned-data-beats-quota](rest-returned-data-beats-quota.md). It was in no release.

**How it showed.** Sixteen tasks published 3.2 MB between them, and the job failed under a quota of 8 MB.

**Cause.** Each read that the packs were exempt, and was charged, before any had marked them.

**Fix.** Shard 0 charges by pack (`TakeUp`), and remembers those packs until the next recount. That is one commit for such an output. If shard 0 does not answer in 5 s, the allowance is charged as before.

**Test.** `an_output_must_fit_in_the_quota_even_if_its_data_had_become_free` in `crates/store/tests/store/quotas.rs` now has eight at once. It was not run without the fix. The script showed the bug before it, and now holds.
