# Killing a parent's node changed the contents of a job's output

**Found** independently, at bdb6977.

**How it showed.** A root joined a step that published "draft", and then one that published "final" under the same name. After a restart the
job showed "draft".

**Cause.** Of equal names, the last to be accepted won. The restarted root ran the first step again, and reattached to the second, which
kept its old place.

**Fix.** The tree decides, and not the time. A task's own name wins over its descendants', and a later child's over an earlier one's, in the
order in which the accepted attempt spawned them. Steps that follow one another give what they did. Of two children that overlap, the one
that was spawned later now wins even if it ends first.

**Test.** `an_early_step_that_runs_again_does_not_replace_a_later_steps_name` in `crates/ledger/src/tests/restarts.rs`, and
`a_job_with_restarts_gives_what_it_gives_with_none` in `crates/ledger/src/tests/same_result.rs`, which runs 300 random programs with and
without restarts. Both were seen to fail with the fix switched off. The script now holds, and so does its control.
