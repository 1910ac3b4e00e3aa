# A step that moved a folder aside destroyed the key in it

**Found** by independent testing of how results are written, at de893528.

**How it showed.** `mv certs certs.old`, and then a new `certs/server.key`, left the old key nowhere.

**Cause.** The step never looked the key up, so nothing sent it back, and the writer did not ask what had been withheld.

**Fix.** A step whose result would replace a withheld file, or remove its folder, runs on this machine. See [the design](../one-writer.md).

**Test.** The property tests in `crates/cli/tests/cluster/ninja/keeping.rs`.

**Cost.** Such a step runs twice.
