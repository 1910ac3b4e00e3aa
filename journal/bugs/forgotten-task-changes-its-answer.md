# A task that was joined as cancelled is later unknown

**Found** by the author of [forgetting](../ledger-room.md#orphans), and shown independently on real processes.

**How it shows.** A parent cancels 400 children with 30 kB of arguments each. A client joins one, and is told `cancelled`. The parent's node restarts, and the same join
fails with `unknown_task`. So does a cancel of that id, which therefore does not reach the task that has taken its place. It is not acknowledged either.

**Cause.** Nothing of a forgotten task is kept. At b2310fb it was kept, and enough restarts failed the job.

**Still open.** It takes 8 MiB of orphans in one job, and no result is affected. Keeping each id would again let restarts fill the room, if twenty times more slowly. Answering `cancelled`
for any unknown id of such a job would be wrong for one that was mistyped.

**Test.** `a_cancelled_task_that_was_replaced_can_still_be_joined` in `crates/ledger/src/tests/orphans.rs` is expected to fail.
