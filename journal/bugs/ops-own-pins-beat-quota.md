# A user could pin any multiple of their quota

**Found** independently, at bdb6977.

**How it showed.** A user with a quota of 4 MB gave six files of 3 MB to jobs, unpinning each, and then pinned them all within one period.

**Cause.** A pin was checked only if another user had written some of it. But a finished job's arguments cost their writer nothing either.

**Fix.** Every pin of a user who has a quota makes [a claim](store-pin-undone.md), and their own bytes in it count until a recount must have charged them. If the
cheap sum is then too large, their pins are walked, and what they wrote of those must fit in the quota. It costs every such put or pin one commit and one
read of each shard, and the walk when it is near the quota or follows many large puts (not measured).

**Test.** `a_user_cannot_pin_past_their_quota_what_they_wrote_and_no_longer_pay_for` in `crates/store/tests/store/quotas.rs`, which failed without the fix.
The script now holds.

Two ways round this were closed later: [a pin that cannot be walked](rev2core-tiny-trees-switch-pin-quota-off.md), and [a job that returns such data](rest-returned-data-beats-quota.md).
