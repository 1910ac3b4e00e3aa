# An accepted attempt's log was dropped if it could not be stored at once
**Found** by reading, at bdb6977.

**How it showed.** On full disks, or after any error of the store, a task with a log of over 4 KiB was accepted with none. Only its node's own log said so.

**Cause.** A log was not allowed to wait, and any failure to store it was ignored.

**Fix.** A log waits for room as any write does, and after a passing fault the task runs again. If the disks stay full for `store.full_wait_ms`, or the user is over their quota, the outcome stands, and the last 4 KiB of the log go in the ledger under a line that says why. So on full disks a task with a long log now ends up to ten minutes later.

**Test.** `a_log_waits_for_room_and_is_kept_whole` in `crates/cli/tests/cluster/holds.rs`, which fails with the fix switched off. `a_log_that_cannot_be_stored_does_not_fail_its_task` now shortens that wait, and also checks what is kept.

**Later.** A task that succeeds over quota was still kept with a cut log. It now fails with `over_quota`, as it would for its result, and keeps the log's end.
Storing the log regardless would have let any user store a megabyte a task for a week. The test is `a_task_whose_log_does_not_fit_in_the_quota_fails_and_says_so` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Later still.** That broke another promise, and a task that failed still kept only 4 KiB. One whose *result* was refused kept no log at all. Now a log that the store refuses goes
whole in the ledger, as a blob that carries its own bytes, and no task fails for its log. No quota is overshot: it counts towards the user's live work, and their jobs that wait to be stored, which have
limits of their own. It costs the shard's log up to 1 MiB for each such attempt, which was not measured. The last test above asked for the failure, and is replaced by
`a_log_that_does_not_fit_in_the_quota_is_kept_whole_whatever_the_outcome`. `a_log_that_cannot_be_stored_does_not_fail_its_task` now asks for the whole log, and `a_task_whose_result_is_refused_keeps_its_log` is new.
All three were seen to fail with the fix switched off. The script holds, and so does its control.

**Last.** A log of over 1 MiB that the quota refuses is now stored in the quota's [margin](../quotas-at-the-door.md), which bounds it.
`a_log_of_over_a_megabyte_is_kept_whole_over_quota` in `crates/cli/tests/cluster/quota_faults.rs` holds that. If the disks or the margin are full, the log keeps its last MiB under a line that says why.
