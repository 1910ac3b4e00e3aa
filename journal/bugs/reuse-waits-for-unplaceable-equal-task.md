# A cached task waited ten minutes for an equal task that could not be placed

**Found** independently, at bdb6977.

**How it showed.** With the only `gpu` node down, a task without the label waited 600 s for an equal one with it, beside idle nodes.

**Cause.** Options are not in the reuse key, and a waiter never asked whether it could be placed sooner than the key's owner.

**Fix.** A leader now says what a queued owner needs. If that is more than the waiter does, or the owner is an orphan, the waiter [recalls
it](reuse-equal-tasks-run-many-times.md) and runs in its place. `GetProgress` and its answer have more fields.

**Test.** `a_task_takes_the_place_of_an_equal_one_that_is_harder_to_place` in `crates/shard/tests/shard/equal_tasks.rs`. Seen to fail on the code
before the fix. The script now holds, and so does its control.
