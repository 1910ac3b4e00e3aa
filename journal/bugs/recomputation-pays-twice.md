# A recomputation was charged on top of the result that it restored
**Found** independently.

**How it showed.** Two holders were down for 12 s, and a job that wrote 80 MiB under a quota of 100 failed with `over_quota`.

**Cause.** A recomputation is a task of its own, so its writes were no repeat of the original's. And they are its result, so they were charged until the job ended.

**Fix.** They count as temporary, and go in [the pool for garbage](eviction-for-another-user-fails-a-quota.md). They are charged only for what passes the user's share of that.

**Test.** `a_recomputation_needs_no_room_in_the_quota` in `crates/cli/tests/cluster/borrowing.rs`.
It was seen to fail with the fix switched off. The script holds, and so does its control.
