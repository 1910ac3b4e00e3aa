# `wait` said that another machine may go while packs were short of copies that they had

**Found** independently, at bdb6977.

**How it showed.** A second node died during a `wait`, which returned while 13 to 24 packs needed another copy.

**Cause.** To skip new packs, it counted only those that had been short at every check since its first.

**Fix.** Nothing is carried over from one check to the next. Each has every node send its queued reports, lists the short packs, and does
both again. A pack that is on both lists is not merely new. The check starts again if a node stops during it. Two copies on one machine no
longer pass.

**Test.** `wait_counts_packs_that_lose_a_copy_while_it_waits` in `crates/cli/tests/cluster/safety.rs`. It failed without the fix. The script
and its control now hold.
