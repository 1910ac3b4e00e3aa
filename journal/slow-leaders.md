# A slow leader

**Problem.** On 6,000 nodes, [three failovers of nine](where-the-time-goes.md#at-658f6ddc-faults-on-6000-nodes) added 8 s or more to a release, and nobody knew why.

## What the old records showed

**The wrong guess** was that running tasks had been restarted after the pause. One task had waited 18 s in a busy node's queue, which `kiln why` also calls a restart.
The other two were one fault: nodes took over 8 s to open their sessions again, so their leases ended, and tasks of 30 s began again.

The question for separate machines was which step of a return takes that long. One machine cannot say, since its stand-ins' own cores are the limit there.

## Making it happen

The farm was [as before](where-the-time-goes.md#method), at 3f3517c7, with temporary counters in the leader's loop and in each node's sessions. The limit is 31.1 s, and every answer was right.
These machines were quick, and no fault cost anything. So six busy loops were then run on each replica's four-core machine, to stand for a host that takes half of its time.

| Fault, 5 to 8 s in | The release, s | Everyday p99, s |
|---|---|---|
| None, cold | 35.8 | 3.9 |
| Three relays are killed | 34.1 | 3.0 |
| Its leader is killed, twice | 33.4, 33.7 | 1.9, 2.4 |
| With busy loops: its leader is killed, 25 s in | **72.4** | **30.1** |
| With busy loops: three relays are killed | **72.0** | **33.1** |

Even on a quick machine, the release's leader keeps its own thread fully busy for about 10 s. On a slow one, three things fed each other.

| Seen | Cause | Now |
|---|---|---|
| Ticks took 30 to 70% of the leader's thread, and in some seconds it applied no commit. | A tick visits every node, and came before all else. Once a round took over 50 ms, a tick was always due. | The next tick comes 50 ms after the last one's round has ended, or four times that tick's length. Rounds of leases no longer wait for ticks. |
| 6,000 hellos were welcomed all at once, after 4 to 6 s. | Each had its own task, and its own request to Raft for a confirmation. | They share the confirmations of the rounds of leases. |
| Up to 3,800 ways changed in a second, and each change broke a working session. | A late grant starts a race between a node's two relays. A slow leader answers late on both, so the standby often won by chance. | A relay that is alive gets a second, and four times as long as the winner took. A dead or silent one is left as soon as before. |

The last has a price: a node whose relay is alive, but cut off from the leader, moves up to 0.8 s later.

The next question for separate machines was whether these cure it, and whether a farm of 10,000 [now starts](starting-a-farm.md#on-10000-real-nodes).

## With those changes, on 10,000 nodes

This was ecc93ef6 with an early draft of the new start and the same counters, on 100 machines. The limit is 32.9 s, and every answer was right.

| Fault | The release, s | Everyday p99, s |
|---|---|---|
| None, cold | 36.4 | 2.0 |
| Its leader is killed, 5 s in | 35.0 | 5.7 |
| Three relays are killed, 5 s in | 35.9 | 1.7 |
| With busy loops: its leader is killed, 19 s in | **76.0** | **39.1** |

**So the changes do not cure a starved leader.** [On 6,000 nodes](final-scale.md) the same fault then took 67.5 s, against 72.4 on other machines. What each change gains by itself is not known. Commits were now applied in nearly every second. But the leader was failing before it was killed:
its connections' threads answered races only after 1 to 2 s, so up to 3,000 ways still changed each second. One tick took up to 490 ms, which the longest gap of 200 ms does not offset.
The next steps are a tick that visits only the nodes that are due, and moving a session to another relay without a new hello.

During the runs on unloaded machines no healthy node was lost. In the half hour between them, about 20 were taken for silent and one shard had an election, which was not traced.
The farm was held for that long by mistake: the script that drove it waited for its own log.
