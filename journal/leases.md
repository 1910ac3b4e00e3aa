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
| **Every doubt in the shard that is older than the cancel** | A cancel can be held up, by one permit at most, by an unrelated node that has just gone silent. |

A *doubt* is any fence that its node has not confirmed. It ends with the confirmation, or when the
permit that the node had at that moment lapses. A new leader begins by doubting every node. With every
node reachable this is one round trip: 97 ms to cancel 19,290 attempts on 1,008 nodes, on 16
eight-core virtual machines.

A refused connection ends no doubt, although it does restart the node's tasks at once. A firewall can
refuse on behalf of a process that is alive.

## Timings

| | | Why |
|---|---|---|
| Renewal | 0.5 s; 1 s if the shard has no use for the node | One can be lost or late without a start being held up. |
| Start permit | 1.5 s from when the node *asked* | Bounds the wait for a silent node. |
| Suspicion | 3 s; 2 s after an election | A silent node's tasks must restart within 5 s, even if it led. |
| Run lease | 8 s | Outlasts an election, and leaves 2 s of the 10 that are promised. |

A grant is given only after a quorum has confirmed the leader *since the request came*. So every permit
was asked for before the next reign began, and the next leader need wait out only one.

A leader whose own clock jumps by over 0.5 s between ticks was itself paused, and extends every node's
deadline by that much. Otherwise waking up would restart the whole farm's work.
