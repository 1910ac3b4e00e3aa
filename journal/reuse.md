# Reuse, fair share and stragglers

Figures for all three are in `box.md`. The alternatives here were weighed by argument, not built.

## Reuse

The index that this section chose has since been replaced by [a store outside the log](result-store.md). The rules for sharing still hold.

**Problem.** Most builds repeat 90% of an earlier one. A hit must keep every promise, equal tasks that
are wanted at once should run once, and cancelling one job must not touch another.

| Where to look up | For | Against |
|---|---|---|
| On the node, as the attempt begins | No new path: it ends like any attempt | A hit waits its turn for a node, and costs an assignment |
| **On the leader, before placement** | Hits take no slot. Lookups batch by shard. | One more place where a waiting task can be |

| What the index holds | Against |
|---|---|
| Key → result, with claims for tasks under way | Every result is logged twice. Claims need releasing when a task fails, is cancelled or loses its leader. Entries outlive their bytes. |
| **Key → the task that owns it** | A hit takes two calls, not one. A result can be reused only while its job is retained. |

The second has no insert and no release. A task claims its key when it is spawned. Whoever finds a key
owned asks the owner's shard how far it has got: succeeded (take the result), under way (look again
soon), or gone (take the key). Only accepted results can be found, because they are read from the
ledger. Sharing is just waiting, so a cancel needs no special case.

- Claims are answered before they are logged, and a shard that takes over 300 ms to answer is not
  waited for. Either can only cause a miss.
- A task does not wait for an owner that is still queued in a job 16 times the size of its own, or a
  small job would wait behind a release after all.
- A task waits for two owners at most. Failures are not shared, so equal tasks that all failed used to run one by one.
- A result accepted after a client cancelled any task of its job was never reused. It may be a fallback
  for the cancelled child. [A wider rule](observation.md#circumstances-first) has since replaced this one.
- Before a hit commits, the store checks that two live nodes hold its bytes, and holds them.

**Wrong guesses**, found by an independent review. "A stale entry costs only a miss" was false for
roots: a job's id can be used again once it has expired, and the index then led to *another spec's
result*. The owner's shard now checks the key. And a root that took a child's result had handles that
`kiln get` could not find, since only outputs are stored by handle; such a hit now stores them first.

**Left.** The window of reuse is a million finished tasks a shard ([ledger](ledger.md)): about 13 hours of the
studio's load on four shards. That is still too short for tomorrow night's build to reuse tonight's.

## Fair share

Leaders swap their largest users' demand five times a second, and each works out the same max-min fair
level. A job within its share is *entitled*: if no slot is free, its task goes to a node where a heavier
job holds one, and that node suspends the heavier job's youngest task.

A first idea was to rank a task by its job's size when it was assigned. That goes stale: a release's
first thousand tasks are assigned while it still looks small, and could never be preempted. Standings
are therefore sent again with every grant.

Parents were at first never counted, since they mostly wait. So a parent that joined a child and then
computed for ten minutes left its user looking idle, and could not be preempted. With each renewal, a
node now names the parents that have held a slot for over 250 ms and still want one.

Priorities leaked: a user's count takes in tasks that are only queued, so one that seemed to have the
whole farm was not entitled, and a lower priority finished 10 to 14% of the tasks on eight slots. A user
now stays entitled while any lower priority has work, which then finishes 2 to 4%.

**Left.** Weights are blurred in the same way. On a busy machine, three to one gave 71 to 73% with 24
slots and tasks of 900 ms, but once only 62% with eight slots and tasks of 300 ms.

Slow commits make it worse, since nodes then queue further ahead. `weights_hold_across_shards` once gave
61% at a load average of 200. These are its cluster and jobs with every fsync delayed, three runs each,
on that busy machine:

| Added to each fsync | Users share the slots | Users share the slots and the queues |
|---|---|---|
| 0 | 69 to 72% | 69 to 76% |
| 40 ms | 59 to 64% | 69 to 74% |
| 100 ms | 52 to 54% | 61 to 65% |

With both jobs in one shard, it stayed at 72 to 75%.

**Counting the queues then erred the other way,** and the same test failed with 87%. Its tasks end in waves. For a moment after each wave, every node offers a queue of one,
so the heavier user was entitled to 21 of 28 places just as her tasks were placed. She took them by preemption, and so held 21 of the 24 slots.
Queues now count by their average over a second. The test's limits did not change. These are its jobs on a busy machine, with no delay added to fsync, which was not tried again:

| | Three to one, 36 runs | Equal users, 24 runs |
|---|---|---|
| The queues as they are now | 74 to 88%, median 82 | 46 to 53% |
| Their average | 69 to 74%, median 72 | 44 to 51% |

The few points that are now missing are probably the time in which a user's task is on its way to a node, and counts without holding a slot.
That was so, and [measuring that time](same-verdict.md#weights-across-shards) has since replaced counting the queues.

## Stragglers

The runtime is not told how long a task should take, and the longest compile takes 12 times the median.
The usual rule, a twin for anything over twice the median, would run about a fifth of a release twice.
So a twin needs evidence against the *node* (its tasks average three times their jobs' typical one), or
an attempt that has outlasted its job's longest finished task three times over. Twins take only free
slots.

**Left.** A lone link step after many short compiles looks stuck, and gets one needless twin. Parents
never get one.
