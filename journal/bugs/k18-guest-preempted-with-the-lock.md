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

**Still open.** Starting any attempt takes a few other locks that guests hold briefly, which has no test. The losses on separate machines and on 6,000 nodes were not run again, so it is not shown that they had this cause.
At a load of about 100, `a_flood_of_submissions_costs_no_lease` once lost a healthy node as silent. It passed at 50, and the cause is not known.

One such lock is the loader's `modules`. A session takes it in `NodeRunner::run`, through `Sandbox::loaded`, and a guest's thread takes it in `Sandbox::dry_run`.
A script cannot show that every time, since the thread must lose its processor during one lookup, and a signal stops all of a node's threads. A unit test could hold the lock.
The proposed fix is for a session to hand each admitted attempt to another thread, through a queue with no lock, so that it runs none of the runner's code to start one. That adds a switch to each start, and was not built.
