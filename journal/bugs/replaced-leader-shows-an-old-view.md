# `kiln tasks` showed a job as running just after a join had said that it succeeded

**Found** once, by an independent checker of recorded requests, at 0630e38.

**How it showed.** It was 1.3 s after a shard's leader had been cut from the other nodes, but not from clients.

**Cause.** By reading: `find` in `crates/shard/src/service/lookup.rs` asks a quorum only before it says that a job is unknown. So a leader that has been replaced answers with its old view until it steps down.

**Still open.** No fix has been tried. It could ask a quorum before it shows a job that has not ended, at the cost of a round trip.
`a_leader_that_cannot_confirm_that_it_leads_lists_no_tasks` in `crates/shard/tests/shard/sessions.rs` is expected to fail.
