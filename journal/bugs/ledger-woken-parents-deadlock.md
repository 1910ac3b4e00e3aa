# Two jobs deadlocked when each one's parent woke behind the other's children

**Found** independently, at bdb6977.

**How it showed.** Each root was to cancel an endless child after 15 s, on a node that the other job had filled. Neither ran again.

**Cause.** A woken parent took slots only from its own job, or from a strictly lighter one, and could not move.

**Fix.** Any attempt that has begun gets turns of 100 ms, whatever its rank (`worker/slots/turns.rs`). A node gives one at a time, to users in
rotation. They take up to a tenth of one slot on a node from better-ranked tasks, and only while others there are suspended. The effect on benchmarks
was not measured.

**Test.** `a_task_that_wakes_behind_a_job_of_equal_rank_gets_turns` in `crates/shard/tests/shard/progress.rs`. Seen to fail on the code before the
fix. The script now holds, and so does its control.
