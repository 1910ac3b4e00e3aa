# A shard that was away during a revocation served the revoked user or operator while shard 0 was down

**Found** independently, at bdb6977.

**How it showed.** In `k24-revoked-operator-let-in` and `k24-revoked-user-served-when-cut-off`, the revoked credential read jobs' results after `revoke` had succeeded.

**Cause.** Only shard 0 had the list, and `revoke` was confirmed as soon as it did.

**Fix.** A shard that wakes with shard 0 away cannot tell whether anyone was revoked meanwhile. So either it stops serving, or `revoke` waits for it. Shards must
work without shard 0, so `revoke` waits: it copies the revocation to every shard's log, and succeeds only then. A replica applies it to its node before it can lead,
and every shard sends its list to every node. A node with no lease from any shard refuses people's reads of its objects.

It costs availability twice. While any shard has no quorum, `revoke` and `remove` fail, though the other shards enforce the revocation; it must be run again. And a `get` that is
under way stalls on a node that has had no lease from any shard for 8 s. Submits, joins and running jobs need shard 0 no more than before. The wire and disk formats change.

**Test.** `a_shard_keeps_a_revoked_operator_out_with_no_help_from_shard_zero`, `a_revocation_is_not_confirmed_while_a_shard_lacks_it` and
`a_node_that_hears_from_no_shard_lets_nobody_read_its_objects` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. Both scripts had to be ported, since their `revoke` now fails.
The ports show the bug on the old build, and hold with their controls on the new.

## A node that had reached no shard took a revoked operator's calls, and `revoke` needed every shard

**Cause.** A node let operators in because someone must be able to bring the shards back. And `revoke` could not tell a shard that was stopped from one that was serving.

**Fix.** A node that has started, or has stood still for 8 s, *doubts* its list until it has had shard 0's, or that of a node with no doubt. Meanwhile it answers people only about its
replicas' state, and it takes in the lists of its peers, which keeps out a revoked node too. `force-recover` also needs a lease. The way back in is proof of a key that no revocation
can take away: a command in the folder that has `authority.pem` marks its own certificate with it, and a node accepts its own credential. An operator can no longer create a replica
except to bootstrap, and a node checks the signature of its renewal.

So a person's `revoke` need not wait for a shard whose nodes will doubt. [A node's must](revoked-node-vouches-for-itself.md). If a shard has not recorded it in 2 s, the command asks every node, and succeeds once each knows or doubts.
[Silence will not do](starved-shard-serves-the-revoked.md), and [nor will a refused connection](revoke-trusts-a-refused-connection.md). `remove` needs every shard as it always did, to drain the node. The first operator's credential is renewed for five years, as it was issued.

The costs: with shard 0 away, an operator who lacks the authority's key is refused by nodes that have restarted and find no peer to vouch, and cannot `force-recover` with their own
credential. A node that wakes refuses people for one round trip to a peer, or until shard 0 is back if all its peers stood still too. Each command beside `authority.pem` signs
a certificate, and each node wakes once more a second. Neither was measured. There are three new methods.

**Test.** `crates/cli/tests/cluster/strangers/doubts.rs`, whose tests were seen to fail with the parts switched off. Tries to create a replica, to initialize one and to renew with a false signature were added later, and were not seen to fail.
The test of a recovery's audit record once accepted a warning in its place. It no longer does, and `force-recover` now waits 20 s for a leader to record it, up from 5.
`a_revocation_is_not_confirmed_while_a_shard_lacks_it…` used dead nodes, and now has one whose port drops what is sent.
`a_node_that_has_reached_no_shard_keeps_a_revoked_operator_out` required the connection to be refused, which would hide an outage from operators. It now tries every method.
Both scripts hold, and so do their controls.

**Still open.** Three things remain, and no fix is possible for any, since in each a node sees the same as in a case where it must do the opposite.
A node that has reached no informed peer takes a revoked node's calls, as it must those of any replica (`a_node_that_is_alone_on_an_old_disk_keeps_a_revoked_node_out`, expected to fail).
While a shard has no quorum, `revoke` fails for a node, and for a person if a node does not answer, which may be that shard, serving. And a user's `get` waits at a node with no lease, which cannot tell an outage
from being cut off.

## An empty node, a node that was just cut off, and a revoked node's reads

| Fault | Cause | Fix | Cost |
|---|---|---|---|
| A revoked operator bootstrapped an empty node | Creating a replica counted as harmless, so it was open to any operator while the node doubted its list. | It no longer is. `bootstrap` proves that it has the authority's key, as other commands in that folder already did. | The key must be at hand for the bootstrap. |
| A node that had just been cut off served a revoked user | `revoke` returned while that node's leases still ran. | Once every shard has it, `revoke` asks every node, and waits until all have answered or a lease has passed. | A connection to each node, and 8 s if any is down |
| A node that had started alone gave a revoked node its data | Nodes passed the gate for every call, although an election needs only Raft's. | Calls to its store, reuse store and logs wait for its first lease, or for a peer with no doubt. | A node that reaches no leader serves its peers a second later. |

**Test.** `a_node_with_an_empty_folder_is_not_bootstrapped_by_a_revoked_operator`, `a_revoke_outlasts_the_leases_of_a_node_that_it_cannot_reach` and
`a_node_that_is_alone_on_an_old_disk_gives_a_revoked_node_no_data`. `a_node_that_has_reached_no_shard_keeps_a_revoked_operator_out` now allows her two methods fewer, and has the authority's operator try those in earnest.

The third fix stops a revoked node that only asks. One that lies can still tell the lone node that it has no doubt, or pose as its leader. And a node that was sure before it was cut off
goes on serving nodes, since its copies may be the only ones in their reach. Closing either would take a list of the revoked that is signed and dated, and so a trusted clock.
