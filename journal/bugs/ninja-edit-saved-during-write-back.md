# A save was overwritten while results were being written

**Found** by independent testing of how results are written, at de893528.

**How it showed.** A formatter rewrote 3,000 files. The last was saved after the first had come back, and the save was lost.

**Cause.** All of a step's files were checked once, before the first was written.

**Fix.** Each file is checked again as it is moved, and once more in the staging folder. A mismatch undoes the whole step. See [the design](../one-writer.md).

**Test.** The property tests in `crates/cli/tests/cluster/ninja/keeping.rs`.

**Cost.** Two hashes of each replaced source.
