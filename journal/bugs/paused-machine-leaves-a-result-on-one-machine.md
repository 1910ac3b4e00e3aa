# While one machine is paused, a result is joined with every copy on the other

**Found** by independent testing of the core, on real processes. It came from [the rule for keepers](../keepers.md); de893528 holds.

**How it showed.** Two machines stored data, one with two nodes, and two more had no disks. The second was paused, and a join returned with both copies on the first, which was then lost.

**Cause.** Copies had to be as far apart as the keepers that were *up*. Diskless machines used to count there, and so had made such a write wait.

**Fix.** `needs_two_machines`: a keeper that is down counts too, while steady nodes are up on two machines. The ledger, writes, uploads, reuse and pins all ask it.
A pin had not looked at where its copies are at all, and now has them copied apart first.

A farm that is down to one machine still goes on there, as de893528 did. Writes are promised to go on while all racks but one are down, and its ledger is on that machine too.
To wait there as well would make a machine that is added to a local cluster fatal to it. Writes [now wait all the same](one-machine-confirms-alone.md).

**Tests.** `writes_wait_for_the_second_machine_with_disks_while_a_diskless_one_keeps_the_farm_going`, `a_pin_copies_what_is_on_one_machine_to_a_second`
and `a_second_machine_that_is_down_must_have_a_copy_unless_only_one_machine_is_up`.

**Cost.** In such a farm, writes wait until the second machine is back, or is drained or removed.
