# After nodes restarted at each other's addresses, jobs failed with "every copy is lost"

**Found** independently, at bdb6977.

**How it showed.** Ten nodes came back at rotated addresses, with slow disks. Until their scrubs had finished, a third of all gets and some
accepted jobs failed within seconds.

**Cause.** Hints and the catalog keep a holder's old address. A reader took the answer of whoever was at that address for the holder's, and
never asked the roster where the holder was.

**Fix.** An answer says who gave it, and counts only for that node. When no known address serves, a read, a count of copies and a check of
links look the holders up in the roster. A process asks for that at most every 2 s. If another node has taken the address of a holder that
is gone for good, a loss now takes the whole of `store.patience_ms` to report.

**Test.** `a_node_that_has_taken_a_holders_address_does_not_make_its_data_lost` in `crates/store/tests/store/faults.rs`, for reads only. It
was seen to fail with the fix switched off. The script now holds, and so does its control.

Reuse was thought to miss on such a holder, but does not: `request_unarchive` looks the holders up in the roster first. `a_result_is_reused_although_other_nodes_have_taken_its_holders_addresses`
now holds it to that, and passed with no change. What the move costs is two more rounds for the first read of each pack there, until the scrub.
