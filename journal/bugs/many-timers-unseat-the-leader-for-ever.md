# Parking a parent with many timers unseated its leader for ever

**Found** by independent testing of limits.

**How it showed.** A parent with 340,000 timers was parked. Its leader stepped down about 15 times a second, and cancelling the job did not help.

**Cause.** The event listed every timer. Only results were checked against the log's limit, and a node sends an event again until it is applied.

**Fix.** A parked parent has [one alarm](../timers-are-times.md). Every event is now measured as it enters the outbox and again by the leader, and one that is too large becomes its task's failure. The leader divides a batch of its own commands that is too large.

**Test.** `a_parent_with_600_000_timers_is_parked_and_its_leader_stays`, `a_spawn_that_is_too_large_for_the_log_fails_its_own_task` and `a_leader_fails_the_task_whose_node_has_sent_an_event_that_is_too_large`.

**Elsewhere.** A flood of stopped timers had no backpressure, dropping a task's timers was one ledger step, and past 262,144 timers a late child won. The ledger now holds no timers, so those are gone too.
Watches of timers were suspected of filling the leader's `waiters`. By reading, that only ever held tasks which the ledger knew, each until its end.
