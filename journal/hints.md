# Hints that survive a change

**Problem.** [The first version](order.md) keyed a run by the handles and ranges that a task named. An edit made a new key.
Siblings that were given one tree, or gave no read hints, all had the same key. And it lived in leaders' memory, so a restart lost it.
It ranked by a task's own time, and not by what had to follow it.

## Finding a task's counterpart

No hash of a spec will do, since the runtime cannot tell the salt or the flag in a value from the path beside it.

| Key | Survives | Fails at |
|---|---|---|
| Objects and ranges, as before | A flag, salt or module | An edit; siblings that share a tree |
| The value without its objects | An edit or a module | A flag or a salt; `cook(png)`, whose values are all equal |
| The place in the tree of tasks | All of those | One added file, which shifts every later sibling; spawns in another order |
| **Resemblance among the children of the parent's counterpart, and then the place** | All of those | A child and several before it that have all changed beyond recognition |

Only the first and the last were built. A *feature* is an object, a range that is read, the entrypoint, or any 8 or 32 bytes of the value.
When a job ends, each child keeps up to 18 that none of its siblings had, spread evenly over its value. In the next job they vote.
A child with no votes takes the next counterpart in line, but only as often as others have been recognised. Otherwise a build of
something else would take a whole set of wrong hints, and lose the order that its sizes give.

A trial build carried the truth in each hint, to count right matches. These ran in turn, as one user with one entrypoint, with
10,000 tasks, `--no-hints` and `--jitter 0.2`. Each had a new salt.

| Job | Matched | Rightly |
|---|---|---|
| `release`, and then `sources` of another seed | 0, and 2 | Nothing to match |
| `commit`, after that `release` | 10,000 | 10,000 |
| `sources-commit`, after that `sources` | 10,000 | 10,000 |
| `release` of a third seed | 2 | Nothing to match |
| The first `release` with each parent's children reversed, and one removed | 9,651 of 9,898 | 9,051 |
| The same for `sources` | 9,907 of 9,907 | 9,093 |

Each job's profiles took 74 bytes a task, and 6 to 11 µs a task to make.

## Where the work is done

The leader's thread only hands over a shared pointer to a job that has ended. The ledger already has each task's node and times, so
nothing is reported twice, and a new leader can profile a job whose earlier half it never led.

Matching is done by the parent's node, with one fetch for all its children, while they are being looked up for reuse. Matching on
the leader's node was not built: it would need a new stage before placement, and a new leader would have to do it all again.

A reused task keeps the hint that it was given, and so still leads to its children's profile. Without that, one rebuild would
erase all that the last full build had taught. Hints are never shared between users. That costs a user's first build its order,
and nobody can spoil another's or learn their paths.

## The order

`bench/order.py --after` simulates it: `thousand` with `--jitter 0.2`, against `bound_ms`, for three seeds.

| Order | `--background-per-s 2000` | `--tasks 100000` |
|---|---|---|
| As spawned | 1.25, 1.29, 1.40 | 1.78, 1.81, 1.63 |
| Largest input first | 1.16, 1.23, 1.19 | 1.51, 1.55, 1.50 |
| Longest last time, to the second | 1.00, 1.00, 1.00 | 1.085, 1.093, 1.069 |
| Longest path last time, to the second | 1.00, 1.00, 1.00 | 1.032, 1.056, 1.053 |
| **The same, to a quarter of a second** | 1.00, 1.00, 1.00 | 1.020, 1.021, 1.021 |
| The same, exactly | 1.00, 1.00, 1.00 | 1.013, 1.019, 1.018 |

The ledger does not know which results a parent used for what. A child is taken to depend on every sibling that had ended when its
parent last woke, which is exact for stages and too long for independent pipelines. A new task is given its parent's path.

After a restart of 1,008 nodes on 12 machines, `node/attempt/throttle.rs` held the critical task back for 6.6 s, since it takes attempts as they
come. A task with a quarter of its job's longest path now passes it. A task does not preempt its own job's shorter ones: the
critical task waited 0.2 to 1.4 s for a slot in warm builds, which bounds what that could gain.

## A first build

A compiler is given a tree, and its subject's path among its arguments. So the strings that a child has and its previous sibling
lacks are looked up in its trees, and the largest file is taken for its size. Only strings of the MessagePack value count.
The replay's paths are inside opaque bytes, and its times owe nothing to sizes.

In [the game](game.md), size says much of the typical compile: those of 1 KB take 0.5 s, and those of 128 KB take 4 s.

**A wrong guess** was that the slowest file would be a large one, so that it was enough to start the few largest early. It is
`ztriangle.cpp`, 24 KB of templates, and 928 of the 4,684 files are larger. Behind a deep backlog, sizes were at first ignored
unless they were about six times the usual (127b89e). It then started at 118 s, and the job took 193 s on 48 slots.
With every new task sorted by size it started at 51 s, and the job took 162 s, although on a full machine the file now took 108 s
where it had taken 72 s on an emptying one. Only its text could say more. With a new flag, the next build started it at 1.3 s.

The rule about deep backlogs came from [one noisy run](order.md) on `box`. With and without it, in turn on twelve four-core machines, with
`box`'s cluster and `--compute sleep`, sorting was quicker in 6 of 12 pairs: `release` 0.99, 0.96, 1.06 and 0.99 times as long, with
`--no-hints` 1.07 and 0.88, `files` 1.01 and 1.00, `tree` 1.04 and 0.93, `assets` 1.10 and 0.90. A cost of 2% would not show in that.
The rule is gone.

## Left

- A job of fewer than 16 tasks leaves no profile. Nor does a parent of brief tasks with no objects. That was meant to spare a
  repeated `tiny`, which took 4.0 to 4.2 processor-seconds after a first of 3.6. It then took 3.5 to 4.5 after 3.0, so no gain is shown.
- Each root that spawns asks for a profile, beside its children's lookups.
- A root takes the most alike of its user's roots, however little alike. Only the last 12 jobs of each size are kept.
- A parent that spawns only what it knows to have changed hides the rest of its children from the next job.
- A slow node's times are taken at face value.

## Attempts that were handed back

A warm `release` on `box` made about 580 more attempts than it had tasks. They were not speculative. A node ordered its own queue by exact paths, so newcomers kept overtaking a
task that was a few milliseconds shorter, until it was overdue and went back to the leader. A node now compares paths in whole seconds, and the leader's finer order is unchanged.
With 12,000 sleeping tasks, the extra attempts fell from 316 to 25 in one run each, where the cold builds had 12 and 9. Both warm builds took 19.2 s.
