# While an archived job's holders were down, a join said `no_quorum`

**Found** independently, at bdb6977.

**How it showed.** It failed after 60 s, and sent the operator to the wrong nodes.

**Cause.** The leader's read waited for the holders for as long as the client waited for the leader.

**Fix.** If such a read has taken 4 s and the cluster agrees that all holders of one of the record's packs are down, the answer is `job_unreadable`.
That is in `find_archived`, so it covers every question about one job. A join therefore no longer outwaits a restart of all three holders.
The collector's reads wait as before.

**Test.** `a_job_whose_records_holders_are_down_is_unreadable` in `crates/shard/tests/shard/links.rs`, which fails without the fix. The
script holds, after 4 s.

**Later.** A list of jobs still waited the store's whole patience for such a record, and failed with `no_quorum`. It now passes over the record after 4 s, and its reply says how late the missing jobs may have ended.
`kiln jobs` notes that, and sets `incomplete` in its JSON. `kiln delete --all` notes it too. A command that takes the latest job fails with `job_unreadable` if that may be a missing one. The web page lists the rest, and
shows the cluster's problem. `a_list_of_jobs_whose_records_holders_are_down_is_answered` was expected to fail, and now passes.
