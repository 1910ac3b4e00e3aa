# Each task that published a part of one free result was charged for all of it
**Found** independently, in the fix of [rest-returned-data-beats-quota](rest-returned-data-beats-quota.md). It was in no release.

**How it showed.** Sixteen tasks published 3.2 MB between them, and the job failed under a quota of 8 MB.

**Cause.** Each read that the packs were exempt, and was charged, before any had marked them.

**Fix.** Shard 0 charges by pack (`TakeUp`), and remembers those packs until the next recount. That is one commit for such an output. If shard 0 does not answer in 5 s, the allowance is charged as before.

**Test.** `an_exempt_pack_that_several_tasks_take_up_is_charged_once` in `crates/catalog/src/accounts.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
