# A restarted parent was reattached to the wrong ones of several equal children

**Found** independently, at bdb6977.

**How it showed.** A root spawned three equal children and cancelled the first. After a restart its second child gave the third's result,
although a client had cancelled it.

**Cause.** A new attempt skipped a cancelled child's id by taking the next occurrence of its spec, which was the next sibling's. A
recomputation also skipped the children that the accepted attempt itself had cancelled.

**Fix.** The cancelled child's id gets a new generation, and its siblings keep theirs (`Disowned`). An attempt's cancels are added to that
only when the next attempt begins. A recomputation names the other children as the accepted attempt did
([and starts the cancelled ones afresh](recomputation-sees-own-cancel.md)).

**Test.** `a_child_that_was_cancelled_gets_a_new_id_*` and `a_recomputation_finds_the_children_of_the_accepted_attempt` in
`crates/ledger/src/tests/restarts.rs`, and `a_job_with_restarts_gives_what_it_gives_with_none` in `crates/ledger/src/tests/same_result.rs`.
All were seen to fail with the fix switched off. The script now holds, and so does its control.
