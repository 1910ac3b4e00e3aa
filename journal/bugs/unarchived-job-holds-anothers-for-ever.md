# One user's finished job could not be archived, and another's then waited for ever with the ledger half empty

**Found** independently, in the fix for [others' work](others-work-fails-a-large-job.md).

**How it showed.** A record of 45 MB did not fit in its user's quota. Another user's job of 27 MB was held, in a room of 180 MB.

**Cause.** Room was kept for the largest user to grow, although all that she had was finished.

**Fix.** Only live jobs count towards the pool and towards who is largest.

**Test.** `finished_jobs_that_cannot_be_stored_hold_up_only_what_does_not_fit_beside_them` in `crates/ledger/src/tests/room.rs`. The script holds; its control was not run.

**Later.** A job still waited without end beside records or a larger idle job, and a user with no job could be refused. [That user's job now queues](../ledger-room.md).

**Last.** [Ending such a wait after ten minutes failed correct jobs](../ledger-room.md#the-one-rule-failed-correct-jobs). It then ended after [a standstill of 20 hours](../ledger-room.md#a-standstill).
That could fail a correct job too, so [the job now waits](../ledger-room.md#no-wait-fails-a-job-for-a-fault).
