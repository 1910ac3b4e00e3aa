# A job's owner was told that it was not hers
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** `kiln delete` gave `forbidden` while the job's record was out of reach. `kiln cancel` said that there was no such task.

**Cause.** Neither reply had a case for an unreadable record.

**Fix.** Both give `job_unreadable`, and `kiln delete` adds that an operator can delete the job. The mark in a job's id is short, so it is not taken as proof of whose job it is.

**Test.** `the_rank_of_an_unreadable_job_is_known_and_its_owner_is_told_why_it_cannot_be_changed` in `crates/shard/tests/shard/links.rs`.
