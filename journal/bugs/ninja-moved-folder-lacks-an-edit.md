# A moved folder lacked an edit that was saved meanwhile

**Found** by independent testing of how results are written, at de893528.

**How it showed.** The new folder had the old text, and the build exited 0.

**Cause.** A removal passed over an edited file in silence.

**Fix.** Each removed file is checked, and a mismatch fails the step. So does a new file in a folder that is to go. See [the design](../one-writer.md).

**Test.** The property tests in `crates/cli/tests/cluster/ninja/keeping.rs`.

**Cost.** None more.
