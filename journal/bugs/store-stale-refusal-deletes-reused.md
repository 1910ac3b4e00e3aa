# Holders deleted a reused result on an old answer from the catalog

**Found** independently, at bdb6977.

**How it showed.** With two links cut across the moment when the catalog forgot a collection, blobs of a joined result were lost.

**Cause.** A holder acted on "collected" only once every shard had answered its batch. Meanwhile another node had listed the pack afresh, with that holder.

**Fix.** [Only a holder can make its copy count](suspect-phantom-holder.md), it has one report in flight to each shard, and it marks the very copy that it
reported as retired before it makes the next. So no copy counts between the catalog's answer and its deletion. Each shard has its own queue, so one that is
out of reach no longer delays the others' reports and withdrawals.

**Test.** `an_old_refusal_deletes_nothing_that_has_been_adopted_since` in `crates/store/tests/store/late_copies.rs`, which failed without the fix.
Under the script's cut the second job now runs again in place of reusing, and all its blobs can be read. The control still reuses.
