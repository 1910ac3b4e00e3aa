# Two equal builds that started together both ran nearly everything

**Found** independently, at bdb6977.

**How it showed.** Two builds of the same 100 steps ran up to 199. Five copies of a step that was queued in a larger job all ran, and so did the
original.

**Cause.** A task did not wait for an owner that was queued in a much larger job, and a job whose spawns had not committed looked tiny. It then took
no claim, so its copies ran too, and the owner never looked for a result again. A waiter also gave up after 600 s on an owner that was running
normally.

**Fix.** Such a task now *recalls* the owner: that leaves the queue and waits, and the task takes the claim. So a misjudged size changes only which of
them runs. It costs two more round trips, and a recalled task loses its place. An owner that is another user's or has had an attempt is not recalled,
so both may still run. A running owner of the same user that waits for no other task is waited for without limit.

**Test.** `copies_of_a_task_that_is_queued_in_a_much_larger_job_run_once_in_all` and
`an_equal_task_that_only_computes_is_waited_for_however_long_it_takes` in `crates/shard/tests/shard/equal_tasks.rs`. Seen to fail on the code before
the fix. The script now holds, and so does its control.
