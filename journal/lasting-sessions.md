# Sessions that outlast a late leader and a relay

**Problem.** A late leader was made later. After 3 s without a grant a node hung up, even while starts arrived. That voided its pending grants, cost a hello, and released the attempts that were on their way.
With relays, a grant that was 0.4 s late also sent the leader two probes from each node, then two more through the standby, and after 2 s a direct dial. Any change of way broke the session. [Late leaders](late-leaders.md) has the leader's side.

## When a node hangs up

| Option | Verdict |
|---|---|
| Wait longer | That is what the slack did. It only moves the load at which the loop begins. |
| Count the orders of both connections | Not enough. With eight shards, most sessions have no orders to hear. |
| Dial a second connection, and keep whichever answers, as trunks do | Each late node would cost the leader two handshakes. |
| **Ping in place of the third unanswered renewal, and hang up only if no byte comes** | Chosen. The stream's reader answers, so the leader's queue has no part in it. A circuit never hangs up for silence, since it can move. |

A hello is waited for in the same way, with the ping behind it on the same connection, so a link that loses large packets is still found. Results no longer wait behind unanswered renewals, since only the control connection puts a suspicion off.
A dead connection is left after the same 3 s and slack. The pause between quick tries (`QUICK_TRY_GAP`) is gone, and so are the hello's own timeout and the renewals that queued up unsent.

## Where a session resumes

| Option | Verdict |
|---|---|
| In the session's protocol, by id and frame count | The leader would keep and replay orders, on two connections, and the order of stops and grants would need a new proof. Calls would still break. |
| **In the circuit, by byte count** | Chosen. A circuit already had a window and numbered tags. Each end now keeps the window, and sends it again. The leader's code did not change, and calls survive too. |

A relay cannot take a circuit over, since a move is numbered and has a tag under the circuit's key. Credit used to be sent for each 128 KiB, which would have kept up to 1.5 GB for 12,000 circuits. It is now sent for each 4 KiB, or 512 bytes if a frame is leaving anyway.

**The price.** A node that dies together with its relay is found up to a second later. A circuit still breaks if its node's trunk to a live relay closes, since the relay reports that as the node's death. A farm's first move from direct connections to relays still costs a hello for each session.

## Why relays made a busy farm slower

The load was `release --profile thousand --nodes 200 --slots 6 --shards 8 --tasks 4000 --background-per-s 400 --set relay_above_nodes=100`, on four processors, for at most 190 s. These are debug builds, one run each, on a machine whose load average was 100 to 600.
**No run finished, so there is no figure for attempts or time,** and the counts only compare the loops. The farm's start accounts for about 3,000 hellos.

| Build | Sessions or dials that failed | Hellos | Changes of way | Trunks closed, at either end | Leaders moved a node's tasks | Nodes lost |
|---|---|---|---|---|---|---|
| Before | 44,193 | Not logged | 6,370 | 54,811 | 586 | 13 |
| Pings, moves, relays that answer probes, and no dial past a waiting relay | 3,018, of which 423 were open | 3,590 | 1,438 | 15,452 | 70 | 0 |
| The same, the last three rows below, and [the leader's changes](late-leaders.md) | 13,825 | 3,238 | 563 | 1,751 | 2 | 363 |

| Cause | Now |
|---|---|
| Every late grant sent probes to the leader. | The relay answers, from one ping for all its nodes. In a test, 200 nodes that ask for 10 s cost the replica at most 5,200 bytes, against 464,000 before. |
| When no probe was answered in 2 s, or the leader had called, every node dialled it. | A relay that hears anything from the leader says that it is in reach, after 1.5 s. No node dials while a live relay is still waiting. In a test, none of 20 nodes does, where all did. |
| A late grant also probed the trunk for data, which needed a new connection to the standby. | Only the urgent way is checked, and the other follows it. |
| A silent trunk was closed if a new handshake worked. But handshakes have a thread of their own, so one always did, and each closing took eight sessions with it. | The new connection must also answer a ping. In 30 s of silence that is at most five handshakes. |
| A circuit that took 5 s to open was opened again, at the back of the queue. | The node waits while its relay says that the leader is in reach. |

These were measured together, so what each gains by itself on a real farm is not known. `crates/net/tests/moves.rs` and `crates/shard/tests/shard/lateness.rs` show the rules one at a time.

**The last row is another collapse.** Nearly all of its failures are dials, and few reach a hello. The same build collapsed without relays too: after 70 s replicas found that new connections to their leaders did not get through, seven handovers followed, and nodes' dials timed out for two minutes.
In a later run 181,000 grants were late, and all but a few hundred had been at the leader for under a second. Both builds raised the control threads' priority above that of the threads which accept connections and run a node's sessions. 8f350d1c took that out, and this load was not run again afterwards.
A direct dial that a starved leader leaves unanswered is still given up after 3 s and the slack, and made again.

## What resting costs a busy farm

This is from reading, and was not timed. A start on a resting session needs a wake, a renewal and a grant. Since a leader [asks for a place](../crates/scheduler/README.md) first, the wake and the renewal share the frames of the ask and its answer, so only the grant is extra.
The larger cost was elsewhere. A resting session woke whenever the node's load changed, which other shards' tasks cause about once a second. So a busy node renewed with all eight shards as if it never rested, through two hops. It now sends the report alone, which halves those frames and needs no round of a quorum.

| Not built | Why |
|---|---|
| No rest while the node has any shard's work | Each leader would again pay for a renewal from every node each second, which is half a core at 6,000. |
| A grant that the leader sends unasked, from its estimate of the node's clock | With asks it saves no frame. |
