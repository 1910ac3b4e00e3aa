# A client's cancel spread to other calls of the same entrypoint

**Found** by independent review of the fix for [a fresh start that undid a cancel](fresh-start-undoes-a-clients-cancel.md), which caused it.

**How it showed.** A user cancelled `upload("small")`, and the farm was upgraded. The parent spawned `upload("large")` first, was told that it was cancelled, and succeeded with no output.
In the simulation, restarted parents also ran children twice. A cancel by an id from before a retry could miss the task that had replaced it.

**Cause.** Each new call of the entrypoint was cancelled until the old one came back. A parent's own cancel also gave up orphans that it still wanted.

**Fix.** [Such a call waits](../lookalikes.md) until it is clear what it is. If that never becomes clear, the job fails with the reason.

**Test.** `crates/ledger/src/tests/lookalikes.rs`, and the simulation's `faults` scenario.

**Cost.** A matched step ends 3 s late for each changed ancestor. A job whose cancelled step cannot be told from others fails.
