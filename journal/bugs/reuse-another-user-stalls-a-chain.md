# One user's queued tasks held another's job up for 2 s a step

**Found** independently, at bdb6977.

**How it showed.** A user queued another's ten steps for a busy node. That job took 22 s instead of 0.3 s.

**Cause.** Each task had its own allowance for waiting, and used it even if the owner could not be placed.

**Fix.** An owner that is harder to place is not waited for. The 2 s for other users' queued tasks is now for the whole job. Once one task has waited
20 s in vain for a running one, the rest of its job does not wait. Two users who start the same build at once may so share less of it.

**Test.** `another_users_task_that_is_harder_to_place_is_not_waited_for` and `a_job_waits_in_vain_for_another_user_only_once` in
`crates/shard/tests/shard/equal_tasks.rs`. Seen to fail on the code before the fix. The script now holds, and so does its control.
