# A result was accepted with one whole copy, and one that lacked its records

**Found** independently, by reading. It was reproduced with the store's test rig, and not on real processes.

**How it showed.** A pack was pruned and collected, and came back whole with a node that had been off. Then a node came back with the pruned copy. A result that needed
the pruned record was taken to have two copies.

**Cause.** The copies of what a result borrows are counted by asking their holders, and any two with one digest counted. Pruning keeps the digest.

**Fix.** If any holder has pruned its copy, the catalog is asked what may be missing, and a copy that lacks more is passed over. So another is made first.

That costs a read of the catalog for each layer of a result's packs that has a pruned one, which was not measured, and such a result now needs that pack's shard.
If only such copies are up, the result waits for a whole one, even if it needs none of what they lack.

**Test.** `a_copy_that_was_pruned_in_the_packs_earlier_life_is_no_second_copy_of_a_result` in `crates/store/tests/store/late_copies.rs`. Seen to fail without the fix, while it had a longer `repair_delay_ms`.
