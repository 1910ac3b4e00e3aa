# After a new leader had undone a drain's change of voters, one old disk lost accepted jobs

**Found** independently. [A fix](old-disk-after-drain-loses-jobs.md) caused it.

**How it showed.** The old leader had appended the final membership, and was cut off. Its successor went back to the old voters, and the newcomer erased its replica. When that successor got an old disk, the old leader won.

**Cause.** A new leader cannot know that no replica holds the end of the change, uncommitted.

**Fix.** Only the leader that began a change undoes it. A new one waits in the joint membership.

**Test.** Its script, which is in `testing/known-bugs/fixed/` at a632d0b4, showed the bug. It holds, now that it goes on when the change has not ended. There is no test in Rust of this order of events.
