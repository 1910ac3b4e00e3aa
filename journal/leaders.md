# Slow nodes, and where leaders are

**Problem.** A build took 1.11 times as long as it should when a slow node led its shard, and any slow node
pushed everyday jobs' p99 to between 1 and 2.7 s. A leader that had failed over never moved again, so one
machine could end up leading every shard.

## Who is slow

| Evidence | Against |
|---|---|
| A leader's own timers fire late | So do a busy leader's, and its heir would then be as busy. A throttled processor fires them on time. |
| Its commits are slow | A majority decides that, and on an overloaded machine all are slow. |
| **Its tasks hold their slots three times as long as their siblings do elsewhere** | Needs a job with many tasks, and a node with slots. |

These were weighed by argument. The last is relative, so overload everywhere accuses nobody, and twins already
used it. It now counts only time in a slot, since waits for data or under preemption are not the node's fault,
and it compares with a task's own earlier run if there is one. If over a third of the nodes seem slow, none is.
A verdict lapses after 30 s with no new evidence.

Leaders pass verdicts on, so a shard that has only small jobs learns from one with a large job. A slow node still
gets tasks from a job with more waiting than the farm has slots, which uses it and keeps its record fresh. It also
gets those that no other node could run.

## Handing over

A leader names an heir, which campaigns at once (openraft's transfer). To leases and cancels that is an election
like any other, so no promise needed anything new. A replica that is still below its floor refuses to be an heir.

- A leader whose node is slow, or [starved](#a-leader-that-is-starved), hands over once that has lasted.
- A leader hands over if an heir's machine, or else its node, leads fewer of the other shards than its own does.
  Each such move evens things out, so they end. Each shard waits 10 s and its own number of seconds after any
  change of leader, so that two do not pick the same heir at once.

Only a shard's replicas can lead it, and replicas are not moved for balance.

## What leaders tell each other

Each told every other of its users, five times a second, which grows with the square of the shards. Now each tells
shard 0, and shard 0 tells each the sum of the rest. News takes two hops of up to 150 ms instead of one of 200.
While shard 0 has no leader, shares hold only within each shard.

## What it measured

`bench/run.py release --seed 2` on `box`. On seven sound nodes it had taken 35.3 s.

| | s | Everyday p99 over bound, s |
|---|---|---|
| `--slow plain`, before | 34.7, 34.8, 36.6 | 1.06, 1.04, 1.35 |
| Now | 35.4 | **0.29** |
| A slow leader, before | 39.1 | 2.7 |
| `--slow job-leader`, now | **40.1, 40.5** | 2.2, 2.2 |

That leader handed over only after 10 s. The evidence had to pass through it, behind the release's 20,000 spawns.

## A leader that is starved

| Evidence | Against |
|---|---|
| Followers compare the leader's answers with each other's | A busy leader answers as late as a throttled one, and its successor would be as busy. |
| The leader's wait for a processor, from the kernel | It misses a process that is stopped, swapped out or on a paused virtual machine. |
| **How late a thread that does nothing else wakes, on the leader and on the others** | It misses a processor that is merely slow. Tasks' times still show that. |

Only the last was built (`node/health/wake_delay.rs`, `shard/leader/starvation.rs`). The thread preempts guests, so neither a full node nor a
user's tasks make it late. A leader that has live jobs measures all the time, and asks the others only if its median is 4 ms or more. It hands over
to a replica whose delay has been under a quarter of its own at every look for a second. In a large cluster that must last 3 ms for each node,
since every node has to reconnect. No shard is handed to a starved node, even to spread the leaders.

`bench/run.py release --slow job-leader --compute sleep --seed 2` had a new leader **1.8 s** after the fault began, in the one run whose logs were read.
The build is hardly better off: 35.7 and 39.3 s on a shared machine, with an everyday p99 of 2.0 and 1.9 s. The slow node is still a worker,
a holder and a host of the reuse store, and which of those costs most was not traced.

## Waiting beside a node that is only taken for slow

A finding that a node is slow lasts 30 s, and can be wrong. In simulated seed 2021546, one of 102,000, a healthy node
of five stood idle for 24 s while up to five tasks waited. A slow node was used only for a backlog larger than the whole farm.

| Option | |
|---|---|
| Let a finding last only 10 s | Not built. It also sends tasks to a really slow node three times as often, even when healthy ones are free. |
| Send the node one trial task every few seconds | Not built. One task may not move its average enough to clear it. |
| **Count the time for which tasks wait beside its free slots, and allow 4 s in 30** | Chosen. After that it takes only what no healthy node has room for. The seed now wastes 5.0 s, where 15 are allowed. |

Only a task that found no node counts, and only if the slow node could have run it. At first every waiting task did, so one that needed a label or waited for its data's node spent the 4 s.

The cost is that a build whose last tasks queue for over 4 s may give one of them to a really slow node, and must then rely on a speculative attempt. That was not timed.
