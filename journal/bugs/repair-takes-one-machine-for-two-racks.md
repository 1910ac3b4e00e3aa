# Repair and drains took one machine for two racks

**Found by** independent testing of racks. After one node's `rack` was edited, a drain or a repair left 2 to 8 of 40 pinned files in one real rack, and the status counted no short pack.

**Cause.** Only receipts knew of machines that name several racks. Repair, drains and the status built their list of live nodes by another constructor.

**Fix.** That constructor looks for such machines too, so the status counts those packs and the drain is refused.

**Still open.** Repair does not mend them: with `--repair`, [the script](../../testing/known-bugs/slow/drain-and-repair-put-all-copies-in-one-rack) still lost 2 of 40 files. That was not traced.

**Test:** `a_machine_that_names_two_racks_is_not_a_second_rack_for_repair`.
