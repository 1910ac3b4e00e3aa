# A task could not be computed again if it had given one child the handle of another, which it left unfinished

**Found** independently, at 17a8669. [An earlier fix](recomputation-sees-own-cancel.md) caused it.

**How it showed.** The job failed with "it gave the same result, but wrote other bytes".

**Cause.** The dropped child gets a new id in a recomputation. That id was in its sibling's spec, so the sibling ran again too, into new packs, and
the parent's tree linked to those.

**Fix.** A recomputation works out a child's id from the handles that the original gave it.

**Test.** `a_parent_that_gave_a_child_the_handle_of_one_that_it_dropped_is_computed_again` in `crates/cli/tests/cluster/borrowing.rs`. It was seen to
fail without the fix. The script and its control now hold.
