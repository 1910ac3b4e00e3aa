# An operator's `kiln jobs` showed older jobs in place of the latest

**Found** independently, at bdb6977.

**How it showed.** The latest 10 included 10 that had ended before 70 others began.

**Cause.** A busy user's jobs are archived ahead of others' older ones. So neither the ledger followed by the archive, nor the archive itself, is in order of ending.

**Fix.** Each segment records the latest end in it or before it. A page of all users' jobs gives a time by which all later pages' jobs had ended, and the client reads on until
enough jobs are later than that. It may have to read all of a shard's recent jobs, which was not measured. The web page keeps its limit on pages. The formats change.

**Test.** `an_operators_list_has_the_latest_jobs_though_a_busy_users_were_archived_first` in `crates/cli/tests/cluster/strangers/faraway.rs`, and
`no_job_on_a_later_page_ended_after_the_time_that_a_page_gives` in `crates/shard/tests/shard/operating.rs`. Seen to fail with the fix switched off. The script and its control hold.
