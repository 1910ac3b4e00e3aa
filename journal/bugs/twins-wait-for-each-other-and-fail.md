# A task and its speculative attempt waited for each other's room, and then failed
**Found** independently, in the fix of [rest-dead-attempts-writes-fail-retry](rest-dead-attempts-writes-fail-retry.md). It was in no release.

**How it showed.** A task that wrote 90 MB under a quota of 100 MB stalled for six periods, and failed.

**Cause.** Each attempt waited for garbage that was the other's live writes.

**Fix.** A speculative attempt that would have to wait is released. The original still waits, for up to four periods, until what that wrote has been collected.

**Test.** `a_speculative_attempt_gives_way_if_the_quota_has_no_room_for_both` in `crates/store/tests/store/quotas.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
