# While an archived job's holders were down, a join said `no_quorum`

**Found** independently, at bdb6977.

**How it showed.** It failed after 60 s, and sent the operator to the wrong nodes.

**Cause.** The leader's read waited for the holders for as long as the client waited for the leader.

**Fix.** If such a read has taken 4 s and the cluster agrees that all holders of one of the record's packs are down, the answer is `job_unreadable`.
That is in `find_archived`, so it covers every question about one job. A join therefore no longer outwaits a restart of all three holders.
The collector's reads wait as before.

**Test.** `a_job_whose_records_holders_are_down_is_unreadable` in `crates/shard/tests/shard/links.rs`, which fails without the fix. The
script holds, after 4 s.

**Still open.** A list of jobs still waits the store's whole patience for such a record, and so fails with `no_quorum`. To pass over the record
after 4 s would leave jobs out of the list without a word, and its reply has no way to say so yet.
`a_list_of_jobs_whose_records_holders_are_down_is_answered` shows it, and is expected to fail.
