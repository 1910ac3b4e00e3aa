# Seats, priorities and shares that change live

## The problem

A studio's tools have licences for a few seats. A user who tried to keep a tool to four saw seven commands alive: a limit in the code binds one job, and a labelled node of four slots also holds suspended commands.
The limit must hold across shards, through elections, and while a cut-off node runs on until its lease ends.

## Who counts

| Option | Why not, or why |
|---|---|
| Divide the seats among the shards | Four seats cannot be divided among sixteen shards. |
| Count by gossip, as fair shares do | Gossip is 150 ms old and may be lost, so the limit would be a hint. |
| Shard 0 keeps a set of the tasks that hold seats | A late copy of an acquire leaks a seat, and a late release frees one that was taken again. Both need fencing by term, and a new leader must reconcile its whole set. |
| Shard 0 keeps two counters for each shard: seats ever granted, and ever given back | Built. Both only rise and are merged by maximum, so any message may be late, repeated or from a deposed leader. Nothing is reconciled after an election. |

Only the last was built, so there are no timings of the others.

A shard does not pass a freed seat to its own next task. It gives it back, and shard 0 serves the shards in turn. That costs two commits and up to two ticks of 50 ms for each task, and keeps a cook of 2,000 tasks from shutting other shards out.

## Where the gate is

The first design held tasks back in the scheduler. But the scheduler has five ways to assign a task (the queue, overdue tasks, early assignment, speculation and moves), and each would have had to ask.
The ledger's `assign` is the one place that all pass through, and it already holds tasks back when its disks are full. So it refuses a task that has no seat and queues it. That wastes one assignment for each task, and in return a reusable result is found before any seat is waited for.

A need is a label, `needs:bake`, which nodes ignore. A field of its own would have changed the guests' interface and every stored spec.

## When a seat is free

At once, if the attempt reported its own end. Otherwise its process may live on. The leader already tracks each such attempt until its node confirms the stop or its lease ends, so the seat is freed two seconds after that, which is promise 4's bound for stopping.
A new leader does not know its predecessor's leases, and waits for a whole one.

## A job's priority

It orders only one user's jobs, so nobody gains by marking everything `high`. It is the first key in the user's queue, in a node's choice between shards, and in preemption between jobs of one user. Between users, `FairShareRank::preempts` leaves it out.
A normal job may preempt its user's low ones in another shard, so gossip carries the number of those.

## Shares

Every shard needs them, so the client writes to each. A value has a version, and a shard keeps the greatest pair of version and value. Shards then agree whatever the order in which two operators' changes arrive.
