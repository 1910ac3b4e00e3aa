# A failed step overwrote a private file with its default

**Found** by independent testing of how results are written, at de893528.

**How it showed.** `[ -f signing.key ] || make-one` replaced the real key if the step then failed.

**Cause.** A failed step's misses did not send it back, and its files were renamed over whatever was there.

**Fix.** A file that was not sent counts as missing, and so is never replaced. The step runs on this machine. See [the design](../one-writer.md).

**Test.** The property tests in `crates/cli/tests/cluster/ninja/keeping.rs`.

**Cost.** None more.
