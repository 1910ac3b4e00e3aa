# Cancelling a million tasks

An independent review cancelled a job of 996,000 waiting tasks. The leader's thread computed for 2.7 to 3.3 s without a pause,
it lost its leadership in three runs of three, and another user's smallest job took 3.3 to 3.7 s. Any user could repeat that twice a minute.

A profile showed no waste to remove. About two fifths of the time was the ledger's, on every replica, and the rest was taking tasks
out of placement's queues. Nearly half of it all was lookups in hash tables too large for the processor's cache.

| Option | Judgement |
|---|---|
| Fewer lookups for each task | Not built. A third of the time would still be longer than an election's timeout. |
| Yield to heartbeats within the one command | Not built. The leader would stay, but serve nobody for three seconds. |
| A lower limit on a job's tasks | Not built. It would have to be about 100,000. |
| Cancel in steps, each a command of its own | Chosen. |

In a job of over 32,768 tasks, `Ledger::end` now ends only the task itself. The leader then proposes one `Command::Sweep` at a time,
and each cancels 4,096 more. The walk's stack is in the ledger, so a new leader carries on. The threshold is on the job and not on the
subtree, because a parent can cancel thirty subtrees in one entry of the log.

Promise 4 is as it was, because no cancel is acknowledged while its job is being swept. A root gets its outcome last, so a job that has
ended still never changes; until then nothing in the job can act or be assigned. Below an inner task, work may go on until the sweep reaches it.

With that, on a busy machine, the leader stayed and the other user's slowest job took 0.31 s. The price is that the cancel was
acknowledged after 5.2 s, and not 3.2 s. Also, a cached root that succeeds and leaves a sweep behind it is not stored for reuse.

With the leader killed in the middle of a sweep, its successor finished it. The cancel was acknowledged after 6.2 s, and no guest started or ran after that.

Since then [every task gets its outcome after its descendants](bugs/k32-task-ends-before-its-descendants.md), and such a root is stored.

## A new leader and a million tasks

Setting that test up showed something worse. The machine was overloaded, and an election came while the job was still spawning. The new leader
queued every waiting task in one turn, which took about 4 s, and so lost its leadership. So did each successor: the shard reached its thirteenth term
and answered nobody, so the job could not even be cancelled. Any failover with some hundreds of thousands of waiting tasks would have done the same.

A leader now adopts tasks in steps, smallest job first (`shard/leader/adoption.rs`), and one that steps down frees its queues on another thread.
With 996,000 tasks waiting and the leader killed, there had been eight elections in 25 s and no answer at their end. Now there was one, and the slowest of another user's 75 jobs took 3.2 s.

What caused that first election was not found. The likely causes are the steps that still grow with a job: a table doubling, or the copy of a job that
changes while a snapshot is written. Splitting a job's table of tasks into pages would bound both.
