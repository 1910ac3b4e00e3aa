# Moved files were nowhere if writing stopped halfway

**Found** by independent testing of how results are written, at de893528.

**How it showed.** An error or a kill while a renamed folder was written lost 2,000 of 2,000 files.

**Cause.** Removals came first, and the only copies were in a staging folder that was then deleted.

**Fix.** Additions come first. An error undoes the step. A journal keeps the staging folder until the next command has undone it. See [the design](../one-writer.md).

**Test.** The property tests in `crates/cli/tests/cluster/ninja/keeping.rs`.

**Cost.** Syncs, for a step that displaces the user's files.
