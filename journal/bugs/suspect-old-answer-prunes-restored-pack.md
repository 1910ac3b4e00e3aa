# Holders pruned a restored pack on an old answer from the catalog

**Found** independently, at bdb6977.

**How it showed.** Holders stalled in a batch of pruning while one of its packs was collected, restored and reused. The joined results then lost their files.

**Cause.** A holder asked about a whole batch once, and later rewrote whatever copy had that id. The catalog then adopted the pruning from any listed holder.

**Fix.** The order to prune comes in the reply to a report, and is marked on the very copy that was reported. From then on the holder reports that copy as
pruned, and the rewrite replaces no other. No other write replaces a sound copy with one that has fewer records, and a restart keeps the fuller of two. The catalog
adopts extra pruning only from a holder that had itself vouched for a fuller copy.

**Test.** `an_old_answer_prunes_nothing_that_has_been_adopted_since` in `crates/store/tests/store/late_copies.rs`, which failed without the fix.
The script and its control now hold.
