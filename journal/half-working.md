# Faults that half work

## The problem

Every detector watched something small on a connection that was open already. So a leader that [lost large packets](bugs/leader-that-loses-large-packets-stops-its-shard.md), or
[took no new connections](bugs/leader-that-takes-no-new-connections-locks-users-out.md), stopped its shard for good, and such a worker [kept its tasks](bugs/working-parent-hides-a-stuck-session.md).
The one detector that watched real traffic counted whole frames, so it [blamed slow links](bugs/user-gets-node-on-slow-link-quarantined.md).

Finding these faults is easy. The difficulty is not to find them in a farm that is only overloaded, where each hand-over makes thousands of nodes reconnect, and so overloads the successor.

## Options

Only the last was built. The rest were rejected by reasoning.

| Option | Why not |
|---|---|
| A leader steps down when an entry has waited 10 s | Slow disks look the same, and a leader that cannot be dialled still commits. |
| A padded task of the system's own runs on each node | It costs commits for each node, and fails under any overload. |
| Followers probe, and ignore a leader that times out three times | A timeout cannot tell overload from a fault. Followers that decide alone also cannot vet the successor. |
| **A canary that is timed by pings** | Chosen. |

A canary dials anew and echoes 9,300 bytes, which is more than a jumbo frame. It has failed once a number of small pings, sent one after the other on old connections, have overtaken it.
Whatever slows the canary slows its clock too. A leader's pings also cross both ends' bulk runtimes, since handshakes run there at a lower priority.

## Leaders

Every 2 s a leader has one other voter send it a canary. If that is late, all do. It makes way if those that fail, over 12 pings, are a majority by themselves, and a majority can send its successor a canary.
So nothing happens if every firewall was reloaded at once. Transfers that even out the load vet their target in the same way. Without that, the shard would return to the sick node after ten seconds.

Leading may itself make a node unfit, as when it runs out of descriptors. So each hand-over within 40 s of the last doubles the pings that the next needs, and that time too, up to six times.

Raft's own transfer is not enough. Its target waits for the whole log, which cannot arrive, and the old leader then campaigns with the longest. So the target is told to campaign after 300 ms anyway, and the old leader abstains for up to 8 s.
It is still an ordinary election, so no commit is at risk.

## Workers

Every 4 s a node echoes the padding off one partner, on a connection that stays open. If four pings overtake that, it sends canaries to four partners. It reports a failed check if two fail and none passes.
No leader takes part, so the cost for each node does not grow with the farm. The report travels on the control connection, since the other may be stuck.

## Sessions

Only the link to one leader may be at fault, so real traffic is still watched. Progress is now any byte that arrives, read or not, and each direction is timed by itself, only while renewals come.
A session is closed after 8 s without any. If the next one stalls for 3 s, the node is quarantined. This replaced the count of handled frames, and the leader's special case for frames that it held back itself.

The peer check and the call-backs were to be deleted too, and were not. They judge links on which pings fail as well, where a canary has no clock, and the hard part of each is deciding which end to blame.

## Measured

These are debug builds, on a machine of 32 cores at a load of 40 to 150.

| | Before | After |
|---|---|---|
| A job runs after a leader's packets over 1,400 bytes are dropped (nftables) | Not in 90 s | 5.1 s |
| A put succeeds after its SYNs are dropped (iptables) | Not in 80 s | 5 s |
| Either leader is replaced, in 200 simulated seeds | | 3.8 to 5.8 s |
| An idle worker that loses large packets is named in `kiln status` (nftables) | | 6.7 s |
| Such a worker is quarantined and has no tasks, in 100 seeds | | 5.1 to 9.1 s |
| Links of 1 or 0.25 Mbit/s, or every node paused for up to 450 ms at a time, in 200 seeds | | No quarantine, and two hand-overs |
| A leader and a worker that send at 1 Mbit/s (`tc`), beside six clients that put and get for a minute | | No quarantine or hand-over |
| Bytes that an idle worker sends in a second | 2.5 kB | 9.1 kB |
| The same for a leader of six nodes | 13 kB | 23 kB |
| Processor time of six idle nodes, in a second | 79 ms | 74 and 81 ms |

Both hand-overs (seeds 484 and 514) came from the older rule that [a leader whose own tasks are slow](leaders.md) passes its shard on. The scenario first allowed no hand-over at all, which was wrong. It now allows the first leader one, while tasks run.

The three scripts that showed these bugs needed root, and are replaced by the simulation's `half-working`, three scenarios of the fault harness and a shard test. The harness's relay
judges size by TLS records, because a relay that is late reads many small packets at once.

## What repeating it found

One run in 20 of `a_leader_that_loses_large_packets_is_replaced` took 10.4 s, at a load of about 130. Its logs showed two faults.

- The older rule for [starved leaders](leaders.md#a-leader-that-is-starved) began three transfers in 6 s, since the nodes of an overloaded machine take turns at being starved. That is a chain from overload alone.
  For its first minute, a leader that took over from another must now be starved for 10 s, not 1. One that really is throttled then leaves 9 s later.
- The last of those transfers met the fault and failed, and the old leader was elected again. It then threw its evidence away because the term had changed, and began afresh. It now keeps that.

Before those fixes, six nodes, twelve clients and 25 busy loops also shared one core for 90 s. All 320 jobs ended, no node was quarantined or lost, and no canary caused a hand-over. Both shards did change leaders, and why was not traced.

## Still open

- A fault that only clients see is not found.
- A leader stays if the voters that find fault are no majority, as in a shard of two, or of four with one dead.
- A node of the previous release sends no canaries, and reports no bytes.
- None of this was run on thousands of nodes.

## Checked independently

Two runs of 300 s under mixed faults, at loads of 50 to 160, had no hand-over or quarantine by a canary. Nor had six nodes that all sent at 4 Mbit/s under load, for 40 s each with a short queue and with one of a second.
Delay and random loss were not tried, since the kernel had no `netem`.

The simulation's check is weaker since it allows one hand-over. It does not ask for the cause, so one false hand-over by a canary would pass as a slow leader's. The logs of seeds 484 and 514 do show the older rule.
The check should name the cause, or the scenario should turn that rule off.
