# A large task that takes over a minute was evicted after a minute of every turn

**Found** independently, at 463b484. The gate on turns at memory caused it.

**How it showed.** Beside one long job of another user's, a task of 68 s lost each attempt by 61 s, and so waited for the whole of that job.

**Cause.** The gate takes a new attempt to need its user's recent peak, which it forgot after 60 s. The gate itself held back the tasks that would have renewed that peak.
They were then taken to need nothing, passed, and grew.

**Fix.** No peak expires during a turn. So an older job whose user has had a large task lately may wait for the whole of a long turn, where it waited for a minute at most.

**Test.** `a_large_task_that_takes_over_a_minute_runs_beside_a_long_job` in `crates/shard/tests/shard/memory_turns.rs`. It was seen to fail without the fix.
