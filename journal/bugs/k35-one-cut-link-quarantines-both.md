# One broken link put both of its ends in quarantine

**Found** independently, at bdb6977.

**How it showed.** The only two nodes that led no shard could not dial each other.

**Cause.** Each judged itself only by how many of its partners answered.

**Fix.** A node whose pings fail asks each silent partner, by way of shard 0's leader, how many of the same nodes it reaches. The end that
reaches fewer is to blame, and a tie goes by id. If a partner cannot be asked, the old rule holds.

**Test.** `only_one_end_of_a_cut_link_is_blamed` in `crates/worker/src/peer_check.rs`, which tests the rule, and fails under the old one.
The script holds: one of the two is named.
