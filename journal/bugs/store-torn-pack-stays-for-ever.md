# A torn pack that nothing needed kept the cluster degraded for good

**Found** independently, at bdb6977.

**How it showed.** A node was killed during an upload that was then abandoned. A hundred periods later it still tried to heal the pack.

**Cause.** A damaged copy was reported without its holder, so the collector had nobody to tell when it collected the pack.

**Fix.** The holder of an unsound copy is listed as [hearsay](suspect-phantom-holder.md), so it is told, and deletes it.

**Test.** `a_damaged_copy_that_the_catalog_does_not_know_is_collected` in `crates/store/tests/store/late_copies.rs`, which failed without the fix.
The script and its control now hold.
