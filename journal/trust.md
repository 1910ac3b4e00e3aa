# Trust

**Problem.** Credentials never expired and could not be revoked. A new node's key was made on the
operator's machine and copied over. Reading the handlers showed more: any user could join any job, or
submit under the id that another's next job would have; a session's hello was checked by name but not
by id; and any node could finish an attempt that was another's. What came of it is in
[docs/security.md](../docs/security.md). The options below were weighed on paper, unless figures are given.

## Where the authority's key lives

A joining node makes its key after the token was made, so something must sign at that moment.

| Option | Why not |
|---|---|
| The key is in shard 0. | Replicas move to any node. One stolen disk would make credentials for ever. |
| Shard 0 has a second authority, for nodes only. | Likewise: a revoked node could sign itself a new name. |
| The operator's command waits, and signs. | Then the token is not enough, and machines cannot join unattended. |
| The token carries a finished credential. | The key would travel, and the token would never expire. |

Chosen: a signing key for each invitation, certified for one name, and split between the token and
shard 0. Either half alone is random bytes. Single use is a matter of giving a half out once, which the
log decides. The name is read from the certificate that the authority signed, never from the one that
the node signed, since X.509's name constraints on URIs are not supported by webpki.

The costs: such a node's chain has one more signature to check in each handshake, until
`kiln cluster renew` signs its key directly. And nothing can renew by itself, so nodes' credentials
last five years.

## Revocation

Serial numbers would need a record of every credential, and planned clusters issue theirs before there
is a shard. Times of issue would bring in the wall clock. So each name has a generation, and the list
says which is the first that counts. It only grows, so a deposed leader's or an old disk's list is harmless.

The list rides on the session that every node has with shard 0, so an idle node pays nothing. A node
that has not heard it yet turns users away. It cannot turn away operators or nodes: they found shard 0,
and elect its leader.

That left a shard that was away serving the revoked, so [every shard now has a copy, and a node that was away doubts its list](bugs/k24-revoked-credentials-served.md).

## Whose job

Jobs are private to their owner, since a result's handle is the right to read it. To stop a user from
taking another's id, the submit could carry the key and let the shard derive the id. Instead the last
four bytes of an id are a mark made from the user's name, which changes no message.

## Floods

Refusing a call costs nearly as much as answering a cheap one, on the thread that keeps leases. So a user
over their pace is not refused: the node stops reading their socket. Bounds on each connection were there
already, but they multiplied by the number of connections, so the new ones are for each user.

**Wrong guess:** that a pace was enough. With 4,000 calls a second allowed, on a 32-core machine at a load
of over 100 and in a debug build, both the flood of calls and the flood of submissions made leaders
suspect their nodes. A leader that is slower than the pace builds a queue, and renewals wait in it. So a
user may now have only 16 calls under way at a leader, which holds at any speed.

## What the undefended stalls cost

[security.md](../docs/security.md#what-is-not-defended) lists these without figures. They were measured on earlier releases.

- Deleting a job of a million tasks held up another user's job for 0.7 s.
- 20,000 equal tasks that waited for one took 30% of their leader's thread.
- A leader that ran for 0.05 s in every 0.75 s stayed leader. No job failed, but small ones took 1.3 s instead of 0.04 s.
