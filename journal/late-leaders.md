# A late leader keeps its leases

**Problem.** Under overload, four in five extra attempts were lapsed leases. Late grants took a median of 3 s, of which 2 s were at the leader, and a permit lasts 1.5 s from the request.
So a late leader assigned tasks that could not start, took them back, and grew later still.

Runs on real processes used this, with a tenth of the data. Each row is one run, and other work sometimes shared the processors, so trust the counts over the times.

    bench/run.py release --profile thousand --nodes 200 --slots 6 --shards 8 --tasks 4000 \
      --background-per-s 400 --seed 95001 --set relay_above_nodes=100 --threads --cpus CPUS

## Where a late grant's time went

These are the kernel's counts for a typical leader, at f5ca8c1d on four processors, over a release of 106 s.

| Thread | Ran, s | Waited for a processor, s |
|---|---|---|
| The leader's, which also reads direct connections and answers calls | 2.3 | **80** |
| Raft's | 1.5 | 48 |
| Each of the two that read the relays' trunks | 0.9 | 43 |
| A busy node's sessions | 0.5 | 23 |

The leader had little to do, and got 3% of a processor to do it with. So each pass over its thread's tasks was long, and a renewal needed several: into the inbox, out to Raft, back into the inbox, and out to the socket.
The guess that Raft's confirmation timed out and began again was wrong. It accepts late answers.

## Grants

| Option | |
|---|---|
| A second queue, which the leader serves first | Not built. The wait is for the thread, and the leader already empties its queue in each round. |
| Grant at once, shortened by the age of the last confirmation | Not built. It needs no round, but a leader whose clock stood still in a pause would grant after its term had ended. |
| **Grant on the thread that reads the control connections** | It needs a lock for each node, to keep the order with stops, and a check that the leader's loop still moves. |

A stop and a grant go into one queue under one lock, and the stop's fence takes the latest grant at that moment. Bids and ranks still leave in the grant's frame: a tick queues them and starts the round, which starts by itself after 100 ms if the tick is late.

A prompt grant exposed the meter of a session's data connection. It compared a renewal that had waited in the inbox with frames that were sent since. It now measures as of the renewal's arrival.

| The simulation's `late`, with rounds of 2 s | Attempts a task, in two seeds | The jobs took, s |
|---|---|---|
| Before | 1.68, 1.85 | 63, 81 |
| With these grants alone | 1.24, 1.39 | 50, 65 |
| With promised places, lasting sessions and the new ticks too | 1.03, 1.01 | 53, 65 |

Over all eight seeds, those three made 1.33, 1.20 and 1.01 attempts a task. The limit is 1.05, and five seeds fail it in each of the first two rows.
With rounds of 1 s or less these grants gained little, since nearly all the excess there was tasks that were handed back.

**On one overloaded machine, this change alone was a loss.** An unoptimised build on six processors took 84 s and 1.18 attempts a task before it, and had not finished after 150 s with it.
Its late grants took a median of 1.0 s, of which 0.4 s were at the leader, but the nodes' sessions used about twice the processor time in all. The likely cause is that a node used to fall silent after two unanswered renewals, and now went on racing its relays for every grant over 0.4 s.
Those races have since been removed. That run was not repeated with today's code and ordinary priorities.

**Cost.** Each node with a replica has one more thread. Among 6,000 nodes it takes 0.3 to 0.4 of a processor. It runs on Tokio's multi-threaded runtime, which runs a task as soon as another wakes it. So each grant probably costs a write to its trunk, where a runtime of one thread would gather them. That was not tried.

## A higher priority lost

0b8eadec also gave the threads of the leader, of Raft and of leases a niceness of -10.

| | The release, s | Attempts a task | Everyday p99, s |
|---|---|---|---|
| f5ca8c1d on four processors | 106 | 1.31 | 74 |
| The same, with its control threads raised by hand | 87 | 1.06 | 42 |
| Unoptimised on six processors, with the new grants and the priority, twice | Not finished after 150 | | |

In the first of those last runs, only 42 grants outlasted their permits, against 22,111 without the priority. But the raised threads took 37% of the processors, and starved others that a lease also needs.
A leader's accepting thread waited for up to 100 s of the 150, and the nodes' sessions for 70. After one change of leader, the tasks of 195 nodes were moved because their leases had ended.

A comparison of optimised builds failed to start on a crowded machine. The gain needs a privilege, and the harm was seen twice, so the priority was removed. Raising every thread that a session's return passes through, handshakes included, was not tried.

## Ticks

A tick scanned every node's deadline and every machine. After an election it also went through every fence, every watched node and every absent node. Those are now in order of time (`shard/leader/deadlines.rs`), and a fence that nobody confirms is looked at three times, where it was 160.
The absent nodes share one deadline, which is copied to them only when theirs would come due. The relays are chosen afresh only if one is unfit or more are wanted. The gain in processor time was not measured.

The two constants that spaced ticks by their own length are gone. A round with a tick now applies commits too: a late leader found a tick due in every second round, and applied nothing in it.
A gap of over 0.5 s between ticks used to put every deadline off by its whole length, so a leader that was always that late could never find a silent node. It now counts for 0.25 s.

Some scans remain: of the roster when it has changed, and once a second for transient nodes that have gone. The second opinions still go through every node in doubt.

## Twice the load

    bench/soak.py --nodes 30 --slots 60 --shards 2 --compute sleep --cpu-ms 200 --seconds 25 --calm-seconds 25 --tasks-per-s RATE --cpus TWO

| Offered, tasks a second | Ended a second, 5 to 25 s in | Attempts a task | Median of jobs that came 10 to 15 s after the load, s |
|---|---|---|---|
| 1,500 | 650 | 1.000 | 3.9 |
| 3,000 | 840 | 1.000 | 2.8 |
| 6,000 | 910 | 1.000 | 4.3 |

That was unoptimised, at 0b8eadec, and the nodes' processors were the limit. Throughput holds, and no node was lost. **The target for latency is missed,** since such a job's tasks take 0.2 s.
Clients keep trying for a minute, so their submits keep the shards full. And a shard admits 200 jobs more than its slots in use, although a task that only waits for a processor or for a commit holds a slot too.

On a simulated clock, 80 slots ended 100 jobs a second at their peak, and 99 when 200 were offered. A job that came 10 s after the load took 2.1 s, against 0.2.

With 4,000 slots and a slow log, latency was back from 203 to 231 ms within the 10 s. But 320 jobs a second ended only 178 a second.
Counting only the slots that were in use when a commit last took under 250 ms made that 217. It is not kept, because it was not tried on a real farm, where one release can make a shard's commits take seconds, and small jobs would then wait for admission as well.
