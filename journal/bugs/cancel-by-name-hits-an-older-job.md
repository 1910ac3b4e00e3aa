# `kiln cancel nightly` cancelled an older job
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** The older job had been submitted under a leader whose clock was fast, and the newer job's record was out of reach.

**Cause.** The client decided whether an unreadable job could be the latest by comparing two leaders' times of day.

**Fix.** The ledger keeps each segment's highest rank, and the client compares ranks. See [the decision](../which-job-is-meant.md).

**Test.** `a_name_is_in_doubt_while_an_unreadable_job_may_be_later_and_a_new_job_ends_the_doubt` in `crates/client/src/latest.rs`, and `the_rank_of_an_unreadable_job_is_known_and_its_owner_is_told_why_it_cannot_be_changed` in `crates/shard/tests/shard/links.rs`.
