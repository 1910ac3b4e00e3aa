# An accepted attempt's log was dropped if it could not be stored at once
**Found** by reading, at bdb6977.

**How it showed.** On full disks, or after any error of the store, a task with a log of over 4 KiB was accepted with none. Only its node's own log said so.

**Cause.** A log was not allowed to wait, and any failure to store it was ignored.

**Fix.** A log waits for room as any write does, and after a passing fault the task runs again. If the disks stay full for `store.full_wait_ms`, or the user is over their quota, the outcome stands, and the last 4 KiB of the log go in the ledger under a line that says why. So on full disks a task with a long log now ends up to ten minutes later.

**Test.** `a_log_waits_for_room_and_is_kept_whole` in `crates/cli/tests/cluster/holds.rs`, which fails with the fix switched off. `a_log_that_cannot_be_stored_does_not_fail_its_task` now shortens that wait, and also checks what is kept.

**Later.** A task that succeeds over quota was still kept with a cut log. It now fails with `over_quota`, as it would for its result, and keeps the log's end.
Storing the log regardless would have let any user store a megabyte a task for a week. The test is `a_task_whose_log_does_not_fit_in_the_quota_fails_and_says_so` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Still open.** A task that fails over quota, and any task once the wait for disk space is over, keeps only the last 4 KiB. There is nowhere to put the rest: in the
first case it would pass the quota, and in the second the only other choice is to fail the task, which `a_log_that_cannot_be_stored_does_not_fail_its_task` forbids. The script now shows the first.
