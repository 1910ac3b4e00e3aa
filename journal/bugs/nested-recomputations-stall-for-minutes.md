# Nested recomputations that read each other's packs stood still for a minute at a time

**Found** independently, as a gap in [an earlier fix](recomputations-wait-for-each-other.md).

**How it showed.** Ten levels took 366 s, and fifteen had not ended after 490 s.

**Cause.** A child asked only the leader, which knows nothing of packs that are put back before their recomputation ends.

**Fix.** A recomputation that waits for another keeps trying its read.

**Test.** `many_levels_that_read_each_others_packs_are_computed_again` in `crates/cli/tests/cluster/borrowing.rs`. It fails on a build from before the fix. The script now holds.
