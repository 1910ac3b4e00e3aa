# A late leader lost its nodes' leases

**Found** by a study of a busy farm, on 6,000 nodes and on one overloaded machine.

**How it showed.** With no fault, tasks were assigned, given up and assigned again. Under overload, four in five extra attempts were lapsed leases.

**Cause.** A renewal crossed the leader's one queue twice. A permit counts from the request, so a leader that was a second behind granted permits that had already lapsed.

**Fix.** Renewals are granted on the thread that reads the control connections. [The decision](../late-leaders.md) has the options and the figures.

**Tests.** `a_leader_that_is_seconds_behind_grants_leases_promptly`, `a_leader_whose_loop_hangs_keeps_no_lease_alive`, and the simulation's `late_leaders_cost_hardly_any_attempts`.
