# One user's finished job could not be archived, and another's then waited for ever with the ledger half empty

**Found** independently, in the fix for [others' work](others-work-fails-a-large-job.md).

**How it showed.** A record of 45 MB did not fit in its user's quota. Another user's job of 27 MB was held, in a room of 180 MB.

**Cause.** Room was kept for the largest user to grow, although all that she had was finished.

**Fix.** Only live jobs count towards the pool and towards who is largest.

**Test.** `finished_jobs_that_cannot_be_stored_hold_up_only_what_does_not_fit_beside_them` in `crates/ledger/src/tests/room.rs`. The script holds; its control was not run.

**Still open.** A job that does not fit beside others' records waits until those are stored, deleted or expire. And one that needs more than a tenth of the room waits for a
larger job that is live but idle. Both need disks on which a user's limit is under 5 GiB, or several users at that limit.
Once enough jobs wait, a user who has no job at all is refused. A deadline would only turn the wait into a failure for another user's sake, so none was added.
`a_job_does_not_wait_without_end_*` and `a_users_first_job_is_accepted_*` in `crates/ledger/src/tests/room.rs` show these, and are expected to fail.
