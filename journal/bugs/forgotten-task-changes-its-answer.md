# A task that was joined as cancelled is later unknown

**Found** by the author of [forgetting](../ledger-room.md#orphans), and shown independently on real processes.

**How it shows.** A parent cancels 400 children with 30 kB of arguments each. A client joins one, and is told `cancelled`. The parent's node restarts, and the same join
fails with `unknown_task`. So does a cancel of that id, which therefore does not reach the task that has taken its place. It is not acknowledged either.

**Cause.** Nothing of a forgotten task is kept. At b2310fb it was kept, and enough restarts failed the job.

**Fix.** The job keeps 32 bytes of each forgotten task: its key, which answers a join, and that of its first id, which leads a cancel to the task in its place. They go into the archive with the job.
They are charged to the room, so restarts can again fill it, but at least twelve times more slowly than at 384 bytes and a spec each: the smallest limit holds 1.5 million of them. Answering `cancelled`
for any unknown id of such a job, or by a Bloom filter, would take no room, and be wrong for an id that was mistyped.

**Left.** `kiln tasks` and `kiln logs` do not show such a task. One that format 8 forgot stays unknown.

**Tests.** `a_cancelled_task_that_was_replaced_can_still_be_joined` and `a_cancel_of_a_forgotten_task_reaches_the_one_in_its_place` in `crates/ledger/src/tests/orphans.rs`.
