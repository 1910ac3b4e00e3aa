# The ledger's room

**Problem.** At b2310fb a job could wait for ever beside another user's idle job, a user with no job could be refused, restarts could fill the room, and a user got at most
three quarters of it.

**What no rule can give.** A job's size is unknown until it ends, and the disk is finite. If one job sleeps on two thirds of the room and another needs half, then one of them
waits, fails or was never let in. Only reserving each user's whole limit at the door avoids the first two.

| Option | Why not, or why |
|---|---|
| Reserve each user's limit at the door | 16 GiB then serve eight users at a time, of 2,400. |
| Preallocate a configured size | It does not say who gets it. Four replicas of two shards would take over 20 GiB for each small cluster on one disk. |
| A configured size that is not reserved | On a smaller disk one user [stops the shard](bugs/core-ledger-outgrows-its-disk.md). |
| Never wait; the largest user fails when it is full | [Tried before](bugs/others-work-fails-a-large-job.md). Jobs fail that would have fitted one after another, and [unstorable records filled the disks](bugs/unarchived-jobs-fill-the-ledgers-disk.md). |
| Each user gets a part of what others leave | [Tried before](bugs/others-jobs-fail-a-small-build.md). Latecomers get next to nothing. |
| Fail the idle job, not the one that waits | That frees nothing if records cannot be stored, so job after job would fail. |
| **Keep the pool, and end every wait by one rule** | Built, and [then limited](#the-one-rule-failed-correct-jobs). |

The plan was to replace the pool by something simpler. Each simpler rule is above, and was either tried or fails `unarchived-jobs-fill-the-ledgers-disk` by reasoning.
What has gone is the telling apart of three kinds of wait. A job gives up after ten minutes in which the largest user's live work has not changed, as a write to a full store does.
That is measured by the retention clock; the old count of periods shrank with `archive_every_ms`. With 16 GiB of room, a wait needs several users at their limits.

A user's only job is let in to wait. A user gets the full 2 GiB once that leaves the pool 256 MiB. Raising the share to five sixths everywhere would, by arithmetic, have kept a
build of 6 MB out of a room of 400 MB beside three greedy users.

## The one rule failed correct jobs

It was checked independently. The ledger cannot tell an idle job from one with a long step, or from one whose node is away. In a room of 120 MiB, one user's job took an hour over its last task, and another's
failed after ten minutes of that. So it did while a finished job waited to be stored. At b2310fb both jobs succeeded.

A longer limit only moves that line. So a wait for other users again has no limit, and the ten minutes apply only where they did at b2310fb: to a user's own unstored jobs, and to disks that have lost their room.
The test is `a_job_does_not_fail_while_a_larger_one_takes_an_hour_over_one_step_or_to_be_stored`. The two that ask for such a wait to end are expected to fail again.

## A standstill

A wait without end breaks the promise that every accepted job ends, and one of the three outcomes above must be chosen. So there is a line again, with two changes. It is at 20 hours, which outlasts a long step
or a node that is away overnight, and comes before the next nightly build. And the job that fails is the largest user's, not the one that waits, since otherwise anybody could fail others' jobs by sleeping on the room.
Records that cannot be stored are the exception: failing a live job frees nothing then, so the waiting job fails and says why. Every wait is timed afresh after one failure, so that no second job fails while the first is being stored.

This is a stated limit, and no cure: the job that fails may be correct. A user who adds a few bytes each day also escapes it. The cure would be to move an idle job's tasks to the store, which was not tried. Only the ledger's own tests have run it.

## No wait fails a job for a fault

Three rules still failed correct jobs: the 20 hours, ten minutes on disks that other data had filled, and a failure at once when those had lost half of the room.

**No limit can be right.** Take any time T. A job whose node is away for longer than T shows the ledger exactly what a job that will never end does, up to T. So a rule that ends every wait fails a correct job,
and one that fails none lets some wait last. To move an idle job's tasks to the store only moves the argument there, since that is finite too. A fault may cost time but no answer, so the job waits,
and [the guarantees](../docs/guarantees.md#what-all-of-them-assume) assume that the room comes back. `kiln why` and `kiln status` show the wait, and an operator can do by hand what the rules did.

The failure at once was meant to keep a log from filling the disk. But held jobs add nothing to the log, and a replica that has stopped tries again every two seconds, so freeing the space is enough.

Two waits still end after ten minutes, since their cause is the user's own data and no time would cure it.

| Cause | How the ledger tells |
|---|---|
| Their finished jobs have no room in their quota or the store | The ten minutes run only while seven eighths of the nodes that store are up. |
| The job's results have filled the replicas' disks | Two copies of them, shared among the nodes that store, are more than the job's limit has lost since it was accepted. |

The first draft lacked the second, and would have brought back [the only job that waited for ever](bugs/only-job-waits-for-other-jobs-for-ever.md).
To reserve the space with a ballast file was considered. It protects what a job has, but not what it has yet to add, which is what it waits for.

The tests of the three old rules now run under format 9's, which old logs still need. `a_job_waits_if_the_disks_lose_room_and_fails_only_*` became `a_job_waits_without_growing_*`.

## Orphans

| Option | Why not, or why |
|---|---|
| Drop only their arguments | Each still takes 384 bytes, which was the whole of the case of seventy restarts. |
| Move them to archive segments | Every lookup of a live job's task would need the store. |
| **Forget those that were cancelled and replaced** | Built. |

A forgotten id must never be spawned again, or a zombie's attempt could pass for the new task's. So only renewed tasks go, with the cancelled ones below them. Unfinished orphans are first cancelled
and renewed, between two attempts, and only when their user has taken half of their limit. A wrong guess was to do that whenever orphans are many: a parent that is killed halfway
through spawning again has a million orphans that it still wants.

The collector, a new leader and watchers all walk a job by index, over many calls. A shift would make the collector skip a task's objects, so each task keeps its index.

**Left.** An orphan that has a result stays, since a client may have joined it. A parent that runs different children to their end in each attempt pays for all of them.

**Tests.** Three of the five in `crates/ledger/src/tests/room.rs` that were expected to fail pass. Those that count minutes now move the clock.
