# A guest meets the ends that it waits for one at a time

**Problem.** The host reports ends in order, but `select` takes the first future that it finds ready. A race that begins after both ends were heard thus goes by the order of polling.
Format 13's SDK had the later end give way, and guessed from repeated polls when to stop. With clones, [6% of random races were wrong](bugs/late-shared-task-beats-its-timeout.md), and [some spun for ever](bugs/timeout-on-a-shared-task-spins-for-ever.md).

## The rule

A future whose end may have an earlier rival stays pending, and joins a queue that is ordered by ends. When the task has nothing left to do, every future in its present races has been polled, so all are in that queue. The executor then releases the first.
A release lapses as soon as any future is ready, since new races may follow. Reads wait behind the queue, or a loop of reads would never leave the task idle.

| Which ends count as rivals | Why not, or why |
|---|---|
| Those that no future has seen | That was the bug: a clone can race again. |
| Those that some future still holds | `Shared` drops its inner future and keeps the output, so the second branch with a shared deadline lost its timeout. |
| All that have ever ended | After one tick of a timer, `poll!(task.clone())` would never be ready. |
| **Those that are held, and the first that was given to a combinator with a waker of its own** | Built. |

These were worked through on paper, and only the last was built. Two tasks are still not ordered against each other.

## Polls that do not wait

`poll!(&mut late); select(late, timer)` and `loop { poll!(&mut late) }` begin with the same calls, and need opposite answers. So no rule is right for every program.
A future that is polled in vain twice, with no race won meanwhile, releases the first in the queue itself. That is counted for each future, so clones no longer set it off. Through a combinator it takes 65,536 polls, since each clone of a `Shared` polls the one future inside.

That count was [wrong for ordered streams](bugs/timer-beats-earlier-children-in-an-ordered-stream.md), which win races with results that they took earlier. So each end that a combinator has taken now accounts for one poll.

**No fix is possible for a `Shared` that has completed.** In `select(finished_shared, timer)` no code of Kiln's runs before the race is decided. A `Task` can be cloned, which needs no `Shared`.

## Checks

| Test | What is random | Model |
|---|---|---|
| `sdk/rust/kiln/tests/races.rs`, 400 seeds | Clones, `Shared`, `select`, `join_all`, streams, successive races, busy parents, and siblings that read or yield | A join ends with its last part, and a select with its first |
| `crates/python/tests/races.py`, 3,000 seeds | `timeout`, `wait_for`, `shield`, `gather`, `TaskGroup`, `as_completed` and busy parents. Each run must repeat exactly. | The same |
| `crates/shard/tests/shard/timers.rs`, 60 seeds | Spawns, timers, polls, waits and restarts, on a real worker and shard | The real order of ends |

With format 13's executor, each of the Rust test's eight threads met a wrong answer within its first four seeds.

Python's loop needed no change. Its timeout cancels the work as the timer is heard, so no race can begin after both ends.

## Modules of older SDKs

The deciding code is in the module, so the host can only refuse. It knows such a module by its Rust bindings, its import of `forbid-reuse`, and the lack of a custom section that today's SDK adds.

| Option | Why not, or why |
|---|---|
| Raise the interface's version to tell them apart | The linker merges compatible versions, so an old SDK with today's WASI adapter would look new. This was judged from its documentation, and not tried. |
| Refuse every old module that has timers | A plain timeout in a waiting parent is right, and was released. |
| Hide a timer from polls, so that the guest must wait for it | `select(timer, loop of reads)` would then miss its timeout. |
| **Refuse a task once it may have heard both ends before polling them** | Built, in `sandbox/guest/old_races.rs`. |

A module of format 12 keeps its deadlines to itself. Any reading of its clock may have begun a timer, so it is refused at the first child's end after one.
One case is not caught: in a module of format 13, a timer of zero that is kept across a wait, and then raced against a clone of a later task that has been joined already.
