# Leases, and when a cancel may be acknowledged

**Problem.** Committing a cancel stops the ledger from assigning or accepting anything below it. It does
not stop a node from starting an attempt that it already holds. That node may be paused, cut off, or
one that the ledger replaced long ago and no longer associates with the task.

## One ordered session, not calls

With separate calls a cancel can overtake an assignment, so nodes must remember fences, and a renewal
must carry them. Instead every node keeps one ordered stream with each leader:

- A stop always follows its start, and a grant always follows the stops issued before it.
- A new session opens with the node's list of attempts. The leader stops those that the ledger does
  not have, and replaces those that the node does not have, before it grants anything.

So a node remembers nothing, and nothing is ever sent twice under one attempt number. The cost is
nodes × shards connections; see `thousand.md`.

## What a cancel waits for

| Option | Trouble |
|---|---|
| The nodes with a live attempt in the subtree | Misses a node that was wrongly suspected and still queues a superseded attempt. |
| Those, and a record of superseded attempts by subtree | More state, and a new leader has none of it. |
| **Every doubt in the shard that is older than the cancel** | A cancel can be held up, for about 2 s, by an unrelated node that has just gone silent. |

A *doubt* is any fence that its node has not confirmed. It ends with the confirmation, or when the
lease that the node had at that moment lapses. It holds no cancel up once the permit has lapsed, [if the node is out of reach](#a-node-that-is-in-reach-and-has-no-session). A new leader begins by doubting every node. With every
node reachable this is one round trip: 97 ms to cancel 19,290 attempts on 1,008 nodes, on 16
eight-core virtual machines.

A refused connection ends no doubt, although it does restart the node's tasks at once. A firewall can
refuse on behalf of a process that is alive.

Since then a cancel waits only for [doubts in its own job](bugs/k33-slow-acknowledgements.md), and [stops need no session](bugs/k31-node-that-comes-back-stops-late.md).

## Timings

| | | Why |
|---|---|---|
| Renewal | 0.5 s; 1 s if the shard has no use for the node | One can be lost or late without a start being held up. |
| Start permit | 1.5 s from when the node *asked* | Bounds the wait for a silent node. |
| Suspicion | 3 s; 2 s after an election; about 1.6 s if [its machine is out of reach](failover.md) | A silent node's tasks must restart within 5 s, even if it led. |
| Run lease | 8 s | Outlasts an election, and leaves 2 s of the 10 that are promised. |

A grant is given only after a quorum has confirmed the leader *since the request came*. So every permit
was asked for before the next reign began, and the next leader need wait out only one.

A leader whose own clock jumps by over 0.5 s between ticks was itself paused, and extends every node's
deadline by that much. Otherwise waking up would restart the whole farm's work.

## A node that is in reach, and has no session

A cancel was acknowledged once every node had confirmed, or its permit had lapsed. A node without a session was taken to be out of reach, where a guest has 10 s to stop.
But a session opens only when the node's join has committed. In simulated seed 2281069 a new leader's fsyncs took up to 2 s, so its own node had no session for
6 s. A guest there ran until its lease ended, 2.58 s after the acknowledgement.

The fault was to infer reach from the session. The leader now asks: it keeps probing each node that has left a fence unconfirmed for 250 ms.
**A fence holds cancels up until it is confirmed or its lease ends, except while its permit has lapsed and its node has failed its latest probe.**
That is decided afresh on each tick, because a node may come back while a cancel waits for another. The probe is the leader's announcement, so it also ends the node's search.

| Option | A node in reach with no session | Delay for a dead process; a silent machine | |
|---|---|---|---|
| Wait only for permits | Stops up to 6.5 s late | 1.6 s; 1.6 s | Until 723199f. |
| Answer a hello with stops, before the join commits | Stops late while it is still searching | the same | Not built. It needs a new message. |
| Wait for the lease of a node that has said hello | Stops late while it is still searching | the same, but 8 s just after a hello | 723199f. |
| Always wait for the lease | Stops in time | about 7 s, and as long after each election while any member is down | Not built. It is the simplest, and needs no notion of reach. |
| **Wait for the lease unless a probe fails** | Stops in time | 1.6 s; 2.3 s | Chosen. |

The delays follow from the constants, and the shard's `cancels` tests bound them. With real nodes cut off or paused, three scenarios acknowledged in 2.31 to 2.34 s.
[The simulation](simulation.md#making-rare-failures-come-sooner) was biased to test the rule. Three of those five tests fail on 723199f. The other two fail if a missing session counts as being out of reach.

- A leader that was paused forgets what its probes found, since they had no chance of an answer.
- A process that another has replaced is out of reach, although its address answers.
- Nothing is probed while over 128 nodes are late, since the announcements would bring them all to a new leader at once. Cancels then wait for confirmations or leases.
- Reach is judged when the leader acknowledges. A node that comes back a moment later stops its guests once it has a session, or when its lease ends.
