# A rack of nodes without disks stops all repair

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** Three nodes stored in one rack, and four in another had `disk_bytes = 0`. As the three disks were replaced one at a time, a pinned upload went from three copies to none.

**Cause.** Repair tried four targets a round, other racks first, and did not leave out nodes without disks. So it always tried the same four.

**Fix.** Only [keepers](../keepers.md) are targets. Repair also tries four at *each* distance from the other copies, so far nodes that refuse for any other reason cannot hide a near one. After a refusal, those with the most room go first.

**Test.** `a_rack_without_disks_stops_writes_but_not_repair`, `a_rack_that_is_up_but_does_not_answer_does_not_stop_repair`, and the simulation's mixed layouts.
