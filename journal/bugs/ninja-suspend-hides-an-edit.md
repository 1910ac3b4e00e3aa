# An edit could be overwritten after the machine had been suspended

**Found** by reading the code, at de893528.

**How it showed.** It was not reproduced.

**Cause.** An edit counted only if its time was within a window that was measured by a clock which stops during a suspend.

**Fix.** No time decides what may be replaced any more. See [the design](../one-writer.md).

**Test.** None suspends the machine. The property tests in `crates/cli/tests/cluster/ninja/keeping.rs` cover the check that took its place.

**Cost.** None.
