# `status` called it safe to force two replicas after a growth that never committed, and that dropped joined jobs

**Found** independently. [A fix](k16-three-replicas-for-life.md) caused it.

**How it showed.** `force-recover` succeeded, and the jobs that the other two had completed were unknown.

**Cause.** [The same](old-disk-after-split-growth-loses-jobs.md): the two were taken for half of a settled four.

**Fix.** The same.

**Test.** `the_two_that_missed_commits_while_*` in `crates/consensus/tests/group/growing.rs`, and its script in `testing/known-bugs/fixed/` at a632d0b4. Both were seen to fail without the fix.
