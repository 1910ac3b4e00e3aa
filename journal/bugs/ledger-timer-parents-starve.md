# Parents that waited with a timer restarted for ever, and their children never started

**Found** independently, at bdb6977.

**How it showed.** 60 parents of 200 MiB each waited for a brief child, and woke each second. No task ended in 60 s, and some parents were on attempt
140.

**Cause.** Such a parent cannot be parked, so it was evicted and queued again ahead of all new tasks. There it took a slot and evicted the next.

**Fix.** The ledger counts how often a task has been put out since one of its children ended. From the second time, a task that may be waiting for
others goes behind them. It still becomes overdue ([the rule for progress](../../crates/scheduler/README.md#the-rule-for-progress)), with a growing pause
between one job's overdue tasks. That also covers parents put out by the limits on waiting guests. The timers of parents that do not fit fire later
than before. The count changes the ledger's format.

**Test.** `parents_with_timers_that_do_not_all_fit_let_their_children_run` in `crates/shard/tests/shard/progress.rs`, and
`jobs_end_with_endless_children_timers_and_scarce_memory` in `testing/sim/tests/seeds.rs`. Seen to fail on the code before the fix. The script now
holds, and so does its control.
