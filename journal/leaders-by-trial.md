# One trial for leaders, and matching shards to machines

**Problem.** On 6,000 nodes, one machine led two shards and was 97% busy, while another led none. A starved leader waited 3 ms for each node before it handed
over, which is 18 s there, and leases last 8. Nothing looked at the disk. A leader whose thread hung, or that was cut off from its workers behind relays, led for good.
[The earlier design](leaders.md) had one detector for slow tasks and one for late wakes, and both ran on the thread that they judged.

## Spreading

The plan balanced weighted replicas, and a leader moved only if that one move improved the balance. The idle machine had no replica of either doubled shard.

| Option | |
|---|---|
| Shard 0's leader computes a matching, and tells the others | Not built. It needs a new order, and stops with shard 0. |
| Allow any move that does no harm | Not built. It never ends. |
| **Every leader looks for the shortest chain of moves, and the last link moves first** | Chosen. No machine gains a second shard on the way, and each move shortens the chain. |

A test compares it with the best spread for 20,736 small layouts. The plan uses the same function.

On 32 real nodes that named eight machines, with eight shards, these are the machines that led:

| | At the start | Later |
|---|---|---|
| Before | 0 4 1 6 2 0 3 2 | 0 4 1 6 7 0 3 2, and no further move in 70 s |
| Now | 0 7 1 6 5 4 3 2 | Even again 10 and 12 s after each of two killed machines returned |

**A wrong guess.** Leaders first learnt each other's replicas from bulletins, which were then issued in small farms too. In a test of 500 nodes, they then dialled
followers 1,014 times around a failover, where they had dialled none. Leaders now ask each other, and only while two share a machine.

## The trial

| Test of a leader | |
|---|---|
| How long its requests take | Not built. A busy leader fails it and an idle follower passes, so a busy shard would never rest. |
| A trial write to a file | Not built. It adds four fsyncs a second to a disk that may be the bottleneck. Every replica writes the same log anyway, so that is timed. |
| **Wake delay, the log's write time, a running loop and a way in, as one time, against the other replicas' at the same moment** | Chosen. |

Equally busy machines take turns at being late, so a second's evidence alone would often move a shard. A successor must therefore also have been four times
as quick on average over 10 s. If leading itself makes a node late, each successor waits twice as long as the last. A successor to a dead leader does not wait.

**A mistake.** At first only a tick showed that the loop ran. A leader whose rounds took 2.5 s ticked in every second one, and was replaced although it was only busy.
`a_leader_that_is_seconds_behind_grants_leases_promptly` showed that. Now every round counts.

The wake delay is now the upper quartile and not the median, which a process that stands still half of the time could pass.
Tasks' run times no longer count, since users control them and they took 10 s to show. So a processor that is merely slow, and wakes threads on time, is not found.

| Fault | Before | Now |
|---|---|---|
| The main thread is stopped with `ptrace`, on real nodes | A job still waited after 40 s | Handed over after 4.0 s; the job ended at 4.2 s |
| Cut off from the workers behind relays, on real nodes | Jobs still waited after 120 s | 16 jobs in 12 s |
| The same without relays | 16 to 25 s | 8 s |
| Starved among 2,000 nodes, on simulated time | 6 s by the rule | Under 2 s |
| 200 ms for each fsync, simulated | Never | Under 5 s |

Each real figure is from one run on a crowded machine.

## What is left

`consensus/replica/fitness.rs` still judges, by itself, a leader that its own followers cannot dial or send full packets to. That hand-over must work without the successor getting the whole log.

- With one of four replicas dead, or in a shard of two, the successor needs the vote of the leader that it cannot dial. Handing over would stop a shard that still half works.
- If only clients cannot dial a leader, no node can see it. Taking clients' word would let any user unseat leaders.
- The leader of a shard with no live jobs is not tried for slowness, although other shards' jobs may use its catalog.
