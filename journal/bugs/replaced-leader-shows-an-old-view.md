# `kiln tasks` showed a job as running just after a join had said that it succeeded

**Found** once, by an independent checker of recorded requests, at 0630e38.

**How it showed.** It was 1.3 s after a shard's leader had been cut from the other nodes, but not from clients.

**Cause.** By reading: `find` in `crates/shard/src/service/lookup.rs` asks a quorum only before it says that a job is unknown. So a leader that has been replaced answers with its old view until it steps down.

**Fix.** Every listing and view waits for a quorum to confirm the leader, at the cost of a round trip, and so does a join that has no outcome to give.
Confirming only for unfinished jobs would still have shown deleted ones, and left out new ones.

**Test.** `a_leader_that_cannot_confirm_that_it_leads_shows_no_view_of_a_job` in `crates/shard/tests/shard/sessions.rs`. Its check of `kiln tasks` failed before.
