# A second machine without a disk makes every write fail as if the disks were full

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** Three nodes stored on one machine. A node with `disk_bytes = 0` came up on another, and every put and job failed with `store_full`.

**Cause.** Writers, the catalog and the ledger each counted that machine as one that must have a copy.

**Fix.** All count only [keepers](../keepers.md). The ledger does so from format 11. `kiln status` says that all data is on one machine, and `kiln cluster wait` does not call such a farm ready to lose one.

**Test.** `a_machine_without_disks_is_asked_for_no_copy` and `a_second_machine_must_have_a_copy_only_if_it_has_a_disk`.
Several test rigs gave every node `disk_bytes = 0` and expected it to store. Their nodes now have disks, and their checks are unchanged.
