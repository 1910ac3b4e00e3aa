# Which shard gets a node's free slot

**Problem.** Every shard could place tasks on every node, and each node told every shard with a backlog of every free slot. So several filled it, and the node
handed the extra attempts back. Ten releases on 250 nodes of six slots and four shards made 1.7 attempts for each task, where one shard makes 1.02.
A race also knows nothing of fair shares, so equal users' releases ended far apart.

## Options

| Option | Why not, or why |
|---|---|
| A hub divides whole nodes among shards | Too coarse for a small farm: three parts to one on four nodes, or one task's share. Each loan is a commit, and none moves while the hub is down. |
| Each node picks one shard by a hash, weighted by the shards' shares | The same, and shares are off by a tenth on 250 nodes, since nothing corrects the hash's error. |
| A node offers each slot to the shards in turn | Shards would get equal parts, whatever users they have. A leader that passes slots on costs a round trip for each hop. |
| **Shards bid, and the node offers each slot to one of them** | Chosen. The others were only reasoned about. |

A shard with waiting tasks sends nodes a *bid*: the fair-share rank that its next task would have. Room that comes free on a node is *offered* to one bidder, and the others are not told of it.
That is the shard whose attempt freed it, so the offer shares a frame with the result. But the node also draws one rival, who gets the offer instead with a chance equal to how much lighter it is.
So shares even out with no hub, and bids that are half a second old move only as many slots as the difference warrants. A shard that cannot use an offer declines it.

A task that is within its fair share waits for no offer. It preempts a heavier one, as before, or takes room that is offered to one.
While only one shard has waiting tasks nothing is offered, and that shard sees all the room.

## Why the promises hold

An offer decides only what a node *says* of its room. A node still takes any start from any shard's leader, and its own slots decide what computes.
So a bid or an offer that is lost, late or stale costs an idle slot or an attempt that is handed back.

| Promise | |
|---|---|
| Durable join | Each ledger still has the whole roster from its own sessions, and checks receipts against it. |
| One attempt | Attempts are still made and fenced only by the log. Neither bids nor offers are logged. |
| True bytes | The store is untouched. |
| Bounded cancel | Permits, leases, fences and the order of stops and grants are as they were. A bid grants nothing. |
| Nothing lost | A task must not wait for ever beside a slot. An offer ends with its session, or when it has gone unanswered for a second. Bids are repeated with every grant. A shard whose next task ranks no worse than a rival's always has some chance of that rival's slots. |

The simulation's `rush` scenario has three to five shards with backlogs at once, under all its faults. It checks the promises, and that slots do not stand idle while tasks wait.
