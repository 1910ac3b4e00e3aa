# A superseded attempt left a record of what it had read

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run. Such a record could lead to the accepted attempt's result, although that attempt had read other
things.

**Cause.** A node stored the record before it offered the result to the ledger.

**Fix.** The node waits for `Order::Accepted`, and drops the record if its report is applied without one. A record also [counts only for its
own result](reuse-record-of-another-run.md). Records are stored one commit later, and a leader sends one more order for each, which may take
a frame of its own. That was not measured.

**Test.** `a_node_hears_which_attempt_was_accepted_so_that_only_that_one_leaves_a_record` in `crates/shard/tests/shard/restarts.rs`, on the
real worker and leader. It was seen to fail when every attempt counted as accepted. No test runs a zombie through `Observations::save`
itself.
