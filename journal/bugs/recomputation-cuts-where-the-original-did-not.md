# A parent still could not be computed again if its last spawns had been sent after their pack filled

**Found** independently, as a gap in [an earlier fix](scatter-parent-cannot-be-recomputed.md).

**How it showed.** Two of about 40 such jobs failed with "wrote other bytes".

**Cause.** After the last cut that it had been told of, a recomputation sent each batch at once, and so made cuts of its own.

**Fix.** It holds a batch for as long as its arguments are in an open pack, unless the guest must wait.

**Test.** `a_recomputation_makes_no_cut_of_its_own_after_the_originals_last` in `crates/store/tests/store/borrowing.rs`. It was written with the fix,
and not run without it; the script failed before. The script now holds.
