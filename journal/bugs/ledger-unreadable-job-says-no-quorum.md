# While an archived job's holders were down, a join said `no_quorum`

**Found** independently, at bdb6977.

**How it showed.** It failed after 60 s, and sent the operator to the wrong nodes.

**Cause.** The leader's read waited for the holders for as long as the client waited for the leader.

**Fix.** If such a read has taken 4 s and the cluster agrees that all holders of the record's root are down, the answer is `job_unreadable`.
That is in `find_archived`, so it covers every question about one job. A join therefore no longer outwaits a restart of all three holders.
The collector's reads wait as before.

**Test.** `a_job_whose_records_holders_are_down_is_unreadable` in `crates/shard/tests/shard/links.rs`, which fails without the fix. The
script holds, after 4 s.

**Still open.** Only the holders of the root's pack are looked at, and only for a question about one job. If just another pack of a large
record is out of reach, or the question is a list of jobs, the answer still takes the store's whole patience. That was read, and not run.
