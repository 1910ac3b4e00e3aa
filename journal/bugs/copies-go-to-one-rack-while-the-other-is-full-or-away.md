# Results and uploads were confirmed in one rack while the other was full, down or stopping

**Found** by independent testing of racks. The full rack was known, and documented.

**How it showed.** One of two racks with disks was paused, or its only node got SIGTERM. Joins and pins went on with every copy in the other, which was then lost before repair.

**Cause.** Writers asked only for the racks that were up and had room, and a stopping node reports none. The ledger did not check racks.
A large result's receipts were also cut down to any two holders, since the test for being apart compared whole nodes.

**Fix.** [A rack counts until an operator takes it out](../one-rule-for-durability.md), for writers and for the ledger. A shortened receipt keeps the two holders that are furthest apart.

**Test.** `writes_wait_for_the_only_other_rack_while_it_is_down`, `writes_fail_with_the_reason_while_the_only_other_rack_is_full`, and `a_second_machine_or_rack_must_have_a_copy_until_an_operator_takes_it_out`. The shortened receipt has none.
