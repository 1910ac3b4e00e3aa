# Transient nodes and pools

**Problem.** In a trial, six rented nodes of nine were stopped together. The farm became unavailable, and a pinned file unreadable, since any node could be given replicas and copies.
A node that stopped left the farm degraded until someone removed it. Each machine needed a token of its own, made beside the authority's key. And a pool could not grow from nothing,
since a task whose label no node had was refused.

## Keeping copies and replicas off them

| Option | Why not |
|---|---|
| Call them one [rack](racks.md) | Half of every result's copies would be on them, so their loss would start a repair of everything, and leave one copy meanwhile. With two racks, a shard can still have most of its replicas there. |
| Give them `disk_bytes = 0` | They then have no cache, and were still made replicas. |
| Keep them draining | A draining node has just the right store, but gets no tasks, and the same flag means that an operator wants it gone. |
| **A flag in what the node says of itself** | Chosen |

The store hears of nodes in only two ways, the roster and its partners, so both leave transient nodes out, and no rule about copies changed. The node's own store is closed, as a draining node's is.
The ledger refuses their receipts as well, so promise 1 does not rest on that. No old entry has the flag, so no rule needed a gate.

**Cost.** A steady node keeps one copy of a result itself and sends one. A transient node sends two, and only steady nodes receive: with a third of the farm transient, each receives twice as much.
A parent that reads its child's result never finds it on its own disk. Neither was measured on separate machines.

A folder that has joined as steady refuses to start as transient. Otherwise one edit on three machines would have made all copies of some packs stop counting.

## Forgetting them

A leader forgets a transient node that has been down for 15 s. That outlasts its leases, which cancels need to know of, and an ordinary restart, by which crash loops are found.

`remove` also fails the tasks that only that node could run, which looks at every task. For a transient node that would be slow, and wrong: no job may fail because a pool went away.

| Option | Why not |
|---|---|
| Keep a node while some task needs it | A job may spawn such a task later, and would be refused. |
| Keep the last of each kind for ever | Its labels would never be refused again. |
| **Keep the last of each kind while any job is live** | Chosen. It looks at no task. A farm that is never idle keeps one entry for each kind that no pool covers. |

The first version kept a removed pool's last node in this way, so its tasks waited for ever after `remove-pool`. The cluster test found that.

Their crashes count against no task. The price is that a task which does kill nodes is never stopped, if it runs only on transient ones.

A node that has been forgotten is no longer draining when it returns, so only `remove` keeps it out. Nodes and clients of format 9 are told of no transient node, so their `kiln status` leaves those out.

## One token, without the authority's key

Every node needs a certificate of its own, and nothing in the cluster could sign one.

| Option | Why not |
|---|---|
| One credential for the whole pool | No limit could be enforced, and any of its nodes could use another's name. |
| A signing key that shard 0 keeps | Any copy of shard 0's disk could make nodes. Making the key needs the authority once more on every existing farm. |
| Operators' certificates become authorities' | Each operator must be renewed first. Worse, with one signer allowed below it, an operator could give that signer the authority's own name. Earlier releases trust any certificate whose issuer has that name. |
| **An operator's ordinary key certifies a key for the pool** | Chosen, and [later undone](pools-need-the-authority.md). Earlier releases refuse such a chain outright. |

X.509 does not allow that chain, so `net/tls/verifier.rs` has the library check it as two ordinary ones. The pool's key is split between the token and shard 0, as for [an invitation](trust.md).
But the leader puts the halves together, and not the new node, or the first machine to join could make any number.

A revoked operator could otherwise go on making nodes, so their revocation and expiry end their pools' nodes too. That is surprising when a person leaves, so the command says so, and the manual advises an operator for this alone.

The limit counts joins, not nodes that are up. A limit on the latter would need a forgotten node's credential to end, and desktops return each night.

## Figures

From `bench/pool.py`, with a development build on one 32-core machine whose load from other work was over 100. They show that it works, and no more.

| Run | Result |
|---|---|
| 200 nodes join eight steady ones by one token | All were running a task after 7.8 s. |
| A release of 1,800 tasks on 90 nodes, with small data. The 30 transient ones are killed at its peak, with 191 attempts. | 31.4 s, against 31.3 s with no fault. Every answer was right, and the farm was healthy. |
| 4,000 tasks on 150 nodes. The 50 transient ones are frozen instead, with 311 attempts. | 33.5 s, against 33.7 s. Every answer was right. The farm was degraded, since two tiny stores were nearly full. |

Both releases are bound by their longest chains of tasks, so they say little about lost slots.

## Still open

- A pool's node is trusted like any other: it could return wrong results, or pose as a leader.
- Demand counts tasks, not their lengths, and a task counts for every pool that suits it.
- Native commands of a job that was submitted while no node of their platform was known are not reused.
- Shard 0 keeps the name of each pool that was ever revoked, and each shard a counter for each node that was ever drained.

## Checked independently

| Found | Now |
|---|---|
| `bootstrap` gave replicas to nodes that had been made transient after the plan. With one steady node left, uploads were confirmed with one copy, and the farm was healthy. | A transient node itself refuses every replica. |
| A steady node that came back empty and transient got its replica again, since a vacancy is filled without looking at the offered hosts. | The same. |
| Transient machines counted among the three that must be left when nodes that cannot be dialled are set aside. Two copies could then have shared a machine. This was found by reading. | Only steady ones count. |
| An old client's `put` failed beside a pool, since it wanted copies on the pool's machines. | The last release is told of no transient node. |
| `drain` and `remove` failed for a pool's node that had been forgotten, so it was not revoked. `drain` also refused a transient node while a steady one was down. | Both succeed. |
| One node's token stayed usable after all replicas had stopped, if a node that had once had a replica ran on. | A witness must still have one. |

Of 20 joins at once, with a limit of 8 and the leader killed, 8 succeeded. Those nodes worked beside five steady ones in three racks, two of the last release, and were killed three times along with a steady one.
Old and new clients made 230 uploads and jobs meanwhile. No command failed, and all was read back whole.

A native command waited for an empty pool, and ran once a node joined. `finish_tasks_ms` let one finish. `join --set` could not make a pool's node steady. The verifier was only read.
