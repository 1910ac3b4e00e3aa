# A guest's thread that is preempted with the worker's lock can cost its node a lease

**Found** [under overload](../overload.md#healthy-nodes-taken-for-lost).

**How it showed.** Healthy nodes were taken for lost.

**Cause.** Guests have a low priority, and the thread that renews leases waits for the lock that they share with it.

**Fix.** Attempts' signals are also kept outside the state, so grants, stops and confirmations need no lock. A session that cannot have the lock within a millisecond goes on
serving those while it waits, and the thread's other tasks no longer block. The cost in speed was not measured.

**Test.** `a_node_renews_its_lease_and_obeys_stops_while_a_guest_has_the_lock` and `the_thread_of_a_nodes_sessions_never_waits_for_a_guest_that_has_the_lock` in
`crates/worker/src/state/tests.rs`. Both failed without the fix.

**Later.** A session now counts the orders that have arrived, read or not, so a held lock does not make it look stuck. The start of a suspect's trial no longer blocks either, which
`the_start_of_a_suspects_trial_never_waits_for_a_guest_that_has_the_lock` checks.

A session also took the loader's `modules` lock to start any attempt, and a guest's thread takes that for a dry run. The session now only tries it, and otherwise leaves the start to the bulk runtime,
as it does for a module that is not loaded. `a_nodes_session_never_waits_for_a_guest_that_is_looking_for_a_module` failed before that. Handing every start to another thread would have added a switch to each.

**Still open.** By reading, one start still takes the worker's lock: that of an attempt on a node whose NaNs differ from its job's, which `kiln status` reports as a problem. The losses on separate machines and on 6,000 nodes were not run again, so it is not shown that they had this cause.
At a load of about 100, `a_flood_of_submissions_costs_no_lease` once lost a healthy node as silent. It passed at 50, and the cause is not known.
