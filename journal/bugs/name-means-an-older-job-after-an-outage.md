# After an outage, a name meant an older job
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** A job was submitted while the record of the last job of its name was out of reach. When that came back, the name meant the old job again.

**Cause.** The new job's rank ignored unreadable records, and fell back on the client's time of day. The old job's client had a fast clock.

**Fix.** A new rank is above that of every unreadable segment. If a segment is from format 13, whose ranks the ledger does not know, the submit fails with `job_unreadable`.

**Test.** `a_name_is_in_doubt_while_an_unreadable_job_may_be_later_and_a_new_job_ends_the_doubt` in `crates/client/src/latest.rs`, and `the_rank_of_an_unreadable_job_is_known_and_its_owner_is_told_why_it_cannot_be_changed` in `crates/shard/tests/shard/links.rs`.
