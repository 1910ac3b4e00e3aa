# One silent machine held up every cancel in its shard

**Found** in [the audit](../audit.md) and [earlier runs](../leases.md).

**How it showed.** A cancel took 2.3 s beside a silent machine, even if its job had nothing there.

**Cause.** A cancel waited for every older fence in the shard.

**Fix.** A fence names its attempt. A cancel waits for the older fences in its own job, which include those of superseded attempts, and for the ones that a new leader begins with.

**Test.** `a_silent_node_holds_up_no_cancel_of_a_job_that_it_has_no_part_in` in `crates/shard/tests/shard/cancels.rs`. Without the fix it failed, with 2.2 s.

**Still open.** A job that had an attempt on the silent machine still waits 2.3 s, and any cancel waits for an election: the acknowledgement must know that nothing more can start.
The 1.07 s on 6,000 nodes was not looked into, since one machine cannot show it.
`a_cancel_is_acknowledged_in_half_a_second_though_its_jobs_node_is_silent`, beside that test, shows the 2.3 s, and is expected to fail.
