# A parent that wrote its children's arguments as it spawned them could not be computed again

**Found** independently, at 17a8669.

**How it showed.** The job failed with "it gave the same result, but wrote other bytes", which was false.

**Cause.** Each batch of spawns sealed the open pack. Batches depend on timing, so the second run had other packs.

**Fix.** A batch seals a pack only if it needs what is in it. The attempt reports where it did, and a recomputation seals its packs at the same
points, holding its spawns until then. That adds up to 8 bytes for each batch to the ledger. Sealing at every spawn was not tried, since it would make
a pack for each child. Only the first 16,384 cuts are kept, so a task with more may still fail in this way.

**Test.** `a_parent_that_writes_as_it_spawns_is_computed_again` in `crates/cli/tests/cluster/borrowing.rs`. It was seen to fail without the fix. The
script and its control now hold.

**Later.** Each cut is made for a child, so a job's limit on tasks bounds them already. All are now kept. The test is `a_parent_that_cuts_a_pack_for_each_of_a_million_children_can_report_them_all`
in `crates/store/src/restore.rs`. It was seen to fail with the fix switched off. No cluster has run such a parent.
