# While one link was down, a job ran its root 40 times a second and never ended

**Found** independently, at bdb6977.

**How it showed.** A node restarted while it was cut from one shard's leader. Each result with a copy on it was refused by that shard.

**Cause.** The ledger counts only incarnations that it knows, and came to know one only by its session. The store counts whoever answers.

**Fix.** When a receipt names a holder that the ledger would not count and that may be alive, the leader asks it who it is, directly and by
way of the node that sent the receipt (`shard/leader/introductions.rs`). If it answers, `LedgerCommand::Introduce` enters it as silent,
provided that no other incarnation has joined since the question. The same goes for archives' receipts. The attempt that first names it is
still lost. It adds a ledger command and the method `node.info`.

**Test.** `a_live_holder_that_has_no_session_with_the_leader_counts_and_a_dead_one_does_not` in `crates/shard/tests/shard/links.rs`, which
fails without the fix. The script holds.
