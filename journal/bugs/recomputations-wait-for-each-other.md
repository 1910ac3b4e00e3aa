# A job never ended if a lost result linked to a blob that its task's parent had written

**Found** independently, at 17a8669.

**How it showed.** The second runs of the parent and the child started again every minute, for ever.

**Cause.** Each had to confirm the copies of what its result borrowed, which the other would put back only after doing the same.

**Fix.** Nothing reads a recomputation's result, so it no longer confirms what it borrows. It also puts back each pack as soon as it has spawned a
child with it, since the child's recomputation may have to read that first. If a parent does not write the same again, a recomputation that has waited
six minutes for that of an ancestor is told that the data is lost, and so fails.

**Test.** `a_parent_and_a_child_whose_results_link_to_each_others_packs_are_computed_again` in `crates/cli/tests/cluster/borrowing.rs`. It was seen to
fail without the fix. The script and its control now hold. `a_parent_and_a_child_that_read_each_others_packs_are_computed_again` passed before the fix
too, and no test reaches the limit of six minutes.

**Later.** By reading, a recomputation that failed for that or any other passing reason was never tried again. One whose failure is tainted now is, up to three failures, since each can take
six minutes at each level. `a_recomputation_that_fails_for_a_passing_reason_*` in `crates/ledger/src/tests/recompute.rs` checks that.
