# The ledger

**Problem.** A spawn, a result and a cancel race with each other, with restarts and with nodes that
were wrongly given up for dead. Five promises must hold through all of it. Ray, which settles these
between owners and workers, was seen to start a descendant after its cancel had returned (2 of 10
runs), to run 156 of 300 children twice after a parent died, and to lose a finished result with its
owner.

**Choice.** One log for each job orders all three. The ledger is a pure function of that log, so it is
tested with no network (`crates/ledger/src/tests`) and replayed in simulation. Before any code, three
processes with real fsync gave 0.6 ms a write and 650,000 records/s on openraft, against 0.9 ms and
90,000 on etcd. That is 2,000 times the studio's 83 tasks a second, so nothing here is designed around
the log's throughput. Its latency does matter; see `box.md`.

The options below were weighed by argument and by tests. Only the chosen ones were built.

## Are assignments logged? Yes

Without a log write, an attempt's number could be the leader's term and a counter, and a spawn would
reach its node one commit sooner. But a new leader would not know what is running. It would have to
hold back every waiting task until all nodes had reported, and "is this attempt live?" would be a
question about the leader's memory rather than about the log.

Most of the gain is there without that. A reign's proposals commit in order, so the leader proposes
the assignment right behind the spawn, before either has committed (`expect_child`). If the spawn is
refused, the assignment finds no task and does nothing.

## A cancelled child that the replacement wants

An old attempt cancels a child; its replacement spawns the same spec and must not see that cancel.

| Option | Trouble |
|---|---|
| Bring the child back to life | An outcome would no longer be final. A sibling that was passed the child's handle may already have finished on seeing it cancelled, and the replacement would reattach to that sibling: the old cancel shows through it. |
| **Give the new child another id** | The child's finished descendants are done again, unless they are cached. |

A child's id is a hash of its parent's, its spec, and which occurrence of that spec it is. Each start
lists the children that earlier attempts cancelled, and the node [derives new ids for those alone](bugs/ledger-equal-siblings-shift.md). The sibling's spec
contains the new id, so it is a new task too. A *client's* cancel is not on that list, and sticks.

With twins, two live attempts could disagree about a child. So only a task with no children gets a
twin, and the first of the two to spawn fences the other.

## More waiting parents than fit in memory

A process runs out of mappings at about 9,350 suspended guests. Refusing new guests at a cap
deadlocks, since they are the children that the parents wait for. So the longest waiter is *parked*:
its guest is dropped, and the ledger queues it again when anything that it waits for ends. It then
reattaches. Two details are needed for progress:

- It says how many children it believes are open. If the ledger counts fewer, news was on its way,
  and it is queued at once.
- It cannot be evicted until its spawns are applied, or it might be evicted each time just before
  hearing of its finished children.

A job with over 2,000 waiting parents also switches to depth-first order, so that they stop growing.

A guest's timers start again with it. When the longest waiter always went, more parents with deadlines than fit put
each other out in turn, and no deadline ever came. Now those with a timer go last, and the youngest first, so the oldest stay
until theirs fire. The others' fire late. Carrying the time already waited into the next attempt would be more exact, but the node
cannot tell which of the guest's timers that time belongs to, and one that fires early changes the answer.

## A parent behind its own children

A job's new tasks never preempt its running ones. So a parent that started again, while endless children held every slot,
never ran to cancel them. After a second of waiting it is now sent to a node where its job computes, room or not, and takes a slot as a
woken parent does. A node takes only as many such as it has slots.
[That had gaps](bugs/ledger-restarted-parent-no-slot.md), and [one rule](../crates/scheduler/README.md#the-rule-for-progress) has replaced it.

## A task that no node can run

A spawn is refused unless some member, up or down, could run it. But a member can come back without its label. Every
unfinished task is then checked again, and fails as its spawn would have. To move a label, give it to the new node first.

## A lost result

If both copies of a finished child's result are lost, its job fails. Running the child again, and accepting only the same
handle, would keep promise 1. [That has since been built](borrowed-bytes.md). At first it was weighed and left, for these reasons:

- A reader knows the handle that it lacks, not the task that made it. That may be a file inside a tree, an argument that a parent wrote, or a result
  reused from a job that has expired. The ledger sees none of those.
- An ended task never changes, and joins, reuse and retention all lean on that. So the second run must be a new task, with its effects
  suppressed. If it has children they need new ids too, and its own inputs may be lost or collected, so this recurses.
- Only a deterministic task gives the same handle, and only `cache` hints at that.
- For those, submitting the job again already does it: every result that still has two holders is reused, and only the lost are computed.

It takes two disks on two machines, lost within the 10 s or so that repair waits, which the promises do not cover.

## Receipts that have gone stale

A holder may restart between storing a result and the result's commit. The ledger could ask the
attempt to store it again, but that is a second protocol for a window of milliseconds. It fences the
attempt instead, and the task runs again.

## Bounds

A job may have 1,000,000 tasks and 1 GiB of arguments. Past that the *spawning* task fails, since a
record of each refused child would itself grow without end. [Retention](retention.md) says how long finished jobs are kept.

Those bounds counted tasks and arguments only, and an independent review got past them. A result can
hold 1,300 inline blobs, or 5 MB, so results now count towards the 1 GiB and fail the job when they pass
it, and trees are also trimmed once they weigh 1 GiB together. A job's published names are limited to
8 MiB, since a join returns them in one frame. Worst, a report or a submit over the log's 8 MiB deposed
the leader, and was sent again to each next one: one guest left its shard without a leader for good.
Whatever is to be logged is now measured first.

A user could still fill a shard with many jobs. Each may now have 20,000 live jobs there, with twice what one job may
hold among them (`quota.rs`). A submit past that is refused, and a spawn fails its task.

## What finished jobs keep

The kept results of the next paragraph have since been removed, when [retention](retention.md) became each user's own.

Reuse reached back only as far as whole trees were kept: 200,000 tasks a shard. Most of a task's memory is its spec
and its history, and reuse needs neither. So trimming a job now keeps its reusable results, encoded, up to 800,000 a
shard or 256 MiB. The index grew to match, and forgets a key at a time rather than half of all at once. A million
results is about 13 hours of the studio's load on four shards. A day's would need them on disk.

A snapshot is encoded on another thread, but the state was first copied on the one that keeps leases: every retained
job's pointer, the whole index and the whole catalog. All three are now shared with the copy, and a change copies only
the part that it touches. A snapshot is also decoded on another thread, and a large job is trimmed four tasks at a time.

**Left.** A *live* job that changes while a snapshot is being written is still copied whole, once, on that thread. The
log since the last snapshot is in memory, and may be as large as the snapshot.

Five million tasks on four shards reached the bounds only at four million, and the largest node held 1,242, 1,143, 1,244 and then
1,616 MB over the last two million. [Overload](overload.md#memory) has what was done about that.

## A wide job's spawns held up small jobs

**How it showed.** In `bench/soak.py`, jobs of five empty tasks arrive 1,000 a second beside one parent
of 75,000. Their p99 was 1.0, 1.6 and 1.8 s, though no slot was ever held for long. A node let 8 MiB of acts,
about 8,000 spawns, be on their way to a leader, and every other job's acts queued behind them.

With 1 MiB it is 0.38, 0.39 and 0.59 s, and the wide job takes as long as before (6.2 to 7.9 s, against
6.6 to 7.2). What remains was not traced. That limit was then replaced by one for each job (see
[box](box.md)), which a parent could raise to the whole 8 MiB by spawning. What it may earn is now capped. On a quiet machine:

| A parent may earn | `table.py beside-wide`: small jobs' p99, ms | `tiny`, warm, ms |
|---|---|---|
| 8 MB | 631, 529 | 620, 615, 647 |
| **1 MB** | 275, 319 | 711, 519, 543 |
| 250 KB | 140, 162 | 789, 848, 679 |

A leader is one thread, and takes what it is sent in order. Doing better at both would need it to take jobs in turn.
