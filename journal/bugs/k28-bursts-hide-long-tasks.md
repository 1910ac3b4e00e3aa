# A user's bursts of short tasks hid up to half of their long ones from fair shares

**Found** by reading, in [a review](../same-verdict.md#weights-across-shards).

**How it showed.** In a test, ten long tasks counted as five after forty short ones had queued and ended.

**Cause.** A moving average of the time that a user's tasks spend without a slot is taken off their count, and it outlasts the tasks that made it.
An evicted attempt reports no times, so its time in a slot went into that average too.

**Fix.** No more is taken off than the user has tasks that were placed in the last 3 s. (With 1 s, `weights_hold_in_one_shard` failed.) An attempt that reports no times adds nothing if its task has been
evicted or displaced. The scheduler keeps one more ordered set, whose cost was not measured.

**Test.** `bursts_of_short_tasks_do_not_hide_long_ones` in `crates/scheduler/src/shares/mod.rs` failed with the fix switched off. No test covers the evictions.

**Still open.** For a few seconds after a burst, tasks may still go uncounted in their first 3 s.
`bursts_of_short_tasks_do_not_hide_long_ones_that_have_just_begun`, beside that test, shows it, and is expected to fail.
