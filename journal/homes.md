# Sessions are nodes times shards

**Problem.** Every node keeps two connections with every shard's leader, and renews a lease with each once a second. An idle leader of 6,000 nodes took half a core,
800 MB and 15,100 descriptors. **Nothing here is in the product,** and only [resting](resting.md) was built. This is what reading the code showed of each way out.

## Closing idle sessions

Each node would keep one session, with its *home* shard, and others would recall it when they have work. The promises can be kept:

- **Bounded cancel.** A leader takes the node out of its farm, waits until it has no attempt, no pending assignment and no unconfirmed fence there, and commits that the node is *away*.
  A join or an assignment clears that. So an away node holds nothing of that shard's, and a new leader doubts only the rest. Grants still come only from the job's leader, behind its stops.
- **Durable join.** A ledger must stop counting the copies of a node that has crashed, and learns of that today from the closed connection. Each home would list the nodes that it vouches for.
  A leader recalls an away node that is missing from the list, or whose home has gone quiet, and judges it itself. The news takes one more hop.
- **Nothing lost.** A node with attempts has a session, and is timed as now. The roster stays whole, so eligibility is unchanged. A waiting task must recall the nodes that suit it.
- **One attempt** and **true bytes** are untouched.

It has three costs.

- **A release pays for it at its busiest moment.** Recalling 6,000 nodes is 12,000 handshakes and 6,000 joins. That is a failover, which [took up to 6.7 s](six-thousand.md) of a 35 s build.
- **Ten releases still reach most nodes,** unless a hub divides the farm. If each recalled three times its share at random, one node in twenty would have no work.
- **Shard 0 uses its sessions for more than tasks:** partners, proxies, the list of lost nodes, draining, the whole list of revocations, and finding nodes that cannot be dialled. `kiln status` calls a node ready by counting its sessions.

## Letting idle sessions rest

The connections stay, and a node renews with a shard other than its home only every 15 s while that has no work for it. A start wakes the session, and the guest waits one
round trip and one confirmation for its permit. A resting node's permit has lapsed, so cancels need no new rule, and a crash still closes its connections.
Only silence is noticed late, so a home must pass on which nodes it has lost, and the others then wake those sessions.

By arithmetic, a leader then has an eighth of the renewals with 16 shards, and three tenths with four. It saves no memory and no descriptors, and costs a release nothing. **This should be built first.**

## More shards

Either way a leader's load is flat only if shards grow with the farm. A new farm gets one for each 250 nodes, from 2 to 16, and can never have more:
the count is in each shard's identity, and decides where jobs and claims on reuse keys belong. Starting every farm with many is not free, since small tasks cost 1.6 times as much on four shards as on one.
