# A lost result could not be computed again if its task had cancelled or dropped a child

**Found** independently, after the fix to [equal siblings](ledger-equal-siblings-shift.md), which caused it for a cancelled child. For a
dropped child it was there before.

**How it showed.** A task gave a child half a second, cancelled it and returned a blob, whose holders were then wiped. In the second run the
child was `Cancelled` at once, which no run without faults can see, and the job failed.

**Cause.** A recomputation gave every child the id that the accepted attempt had. So it found the outcome of a cancel that it had yet to make.

**Fix.** A recomputation disowns the children that the run before it cancelled, or left for its end to cancel. That run is the last
recomputation, if there was one. Their siblings keep their ids, and a child that a client cancelled is still found cancelled. The disowned
children run again, and the ledger keeps one id for each dropped child. Neither cost was measured.

**Test.** `a_recomputation_starts_afresh_*` (two tests) and `a_recomputation_finds_the_children_of_the_accepted_attempt` in
`crates/ledger/src/tests/restarts.rs`. All were seen to fail without the fix. The last had asserted the bug. The script now holds, with a
cancel and with a drop, and so does its control.

**Later.** A reused result can have several writers, each with recomputations of its own. Those share children, so one could still see another's cancel.
One that has spawned a child which another cancels now starts again, and gives that child an id of its own. The test is
`recomputations_of_a_reused_result_share_children_but_not_cancels`. Seen to fail with the fix switched off. The disk and wire formats change.
