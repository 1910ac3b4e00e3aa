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

- A leader whose node is slow hands over as soon as it has seen that twice.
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

**The slow leader is still a miss.** It did hand over in both runs, but in the one that was timed only after 10 s, when
the harm was done. The likely cause is that the evidence must pass through the slow leader, behind the release's 20,000
spawns. So preferring tasks' times to the leader's own timers was probably wrong for this case. Next to try: followers
compare the time that the leader takes to answer them with the time that they take to answer each other.
