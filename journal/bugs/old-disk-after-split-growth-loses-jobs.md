# One old disk and a pause lost joined jobs, if the farm was split while it added a fourth replica

**Found** independently, as a gap in [an earlier fix](old-disk-after-unjoint-change-loses-jobs.md). It was there at d3f51a3, with `adds_fourth_replica`.

**How it showed.** The old leader led again in its old term, and its jobs were lost when the paused node woke.

**Cause.** Growth had no joint membership. One half held an uncommitted membership of four, and a replica that recovered went by that, and did without
the only witness of the other half's commits.

**Fix.** Every change of voters goes through a joint membership. That costs one more entry.

**Test.** `an_old_disk_loses_nothing_after_a_split_*` in `crates/consensus/tests/group/growing.rs`, and its script in `testing/known-bugs/fixed/` at a632d0b4. Both were seen to fail without the fix.
