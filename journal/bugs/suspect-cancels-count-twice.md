# One restart failed a job that cancelled 130,000 children, of the 250,000 that it may

**Found** independently, at bdb6977.

**How it showed.** The job failed with `job_too_large` after its root's node had been killed once.

**Cause.** The limit was on one list, to which every attempt added. The children of earlier attempts also counted against the job's limits
on tasks and bytes.

**Fix.** The limit is on one attempt's cancels. A child that is cancelled again keeps its one entry in the list that is sent with each
start. If that list would still pass 250,000, because the children differ each time, all the task's children get new ids and run again.
Orphans and their descendants do not count against the job's limits. A job can therefore take up to its user's limit of a shard's memory,
which is twice its own.

**Test.** `earlier_attempts_cancels_do_not_count_against_a_tasks_limit` and `orphans_do_not_count_against_a_jobs_limit_on_tasks` in
`crates/ledger/src/tests/restarts.rs`. Both were seen to fail with the fix switched off.

**Later.** Orphans still counted against their user's 2,000,000 live tasks and 2 GiB, so one restart could fail the job of a user who was near those. They no longer
do. `orphans_do_not_count_against_a_users_limit_on_tasks` was expected to fail, and now passes.

Orphans also took the ledger's room until their job ended, so by arithmetic that job failed at about its seventieth restart. [Those without a result now give it back](../ledger-room.md#orphans).
