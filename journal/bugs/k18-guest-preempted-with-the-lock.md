# A guest's thread that is preempted with the worker's lock can cost its node a lease

**Found** [under overload](../overload.md#healthy-nodes-taken-for-lost).

**How it showed.** Healthy nodes were taken for lost.

**Cause.** Guests have a low priority, and the thread that renews leases waits for the lock that they share with it.

**Fix.** None was tried. A grant must follow the stops before it, and a stop takes that lock, so renewals cannot simply go round it. Attempts' signals would have to be kept outside the state.

**Test.** `the_thread_of_a_nodes_sessions_never_waits_for_a_guest_that_has_the_lock` in `crates/worker/src/state/tests.rs` is expected to fail.

**Still open.** All of it.
