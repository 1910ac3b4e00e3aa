# `drain` and `remove` gave up a pack whose two holders had stopped just after writing it

**Found** independently, at bdb6977.

**How it showed.** Both holders of a job's log stopped within 2.5 s of the write. The drain succeeded, and after the wipe the log was lost.

**Cause.** Holders report packs in batches, so the ledger referred to a pack that the catalog had not heard of. A node that was down was
taken to have reported everything.

**Fix.** If a node that is leaving does not answer, the command reads what every job needs, and waits for any pack that was stored there and
is not in the catalog. It also waits for an unreadable pack with one listed holder, since that node may have the other copy.
`--abandon-data` skips both. A node that is told to stop sends its batch first. Removing a dead node now costs one pass over all jobs'
references, which was not measured at size, and operators may now make that call.

**Test.** `a_drain_waits_for_a_pack_whose_holders_died_before_they_reported_it` in `crates/cli/tests/cluster/safety.rs`. It failed without
the fix. The script and its control now hold. A root's log has since come to be reported at once, so the script was also run with a child's
log, with `drain` and with `remove`, and holds.
