# Revoked stays revoked

## The problem

A restore, and a forced recovery with `--accept-loss`, both start shard 0 again without its latest commits. Two things went wrong. A revocation in those commits was undone, and a later `revoke` did nothing to a credential that had been issued in them.

## `revoke` always works

A revocation used to raise the name's generation by one, and a restore stored a floor for later ones. A forcing did not, and nor would any other way of losing commits.
Now every revocation goes to the present second of the operator's clock, or one further than the last if that is more. No lost credential can have reached that, so nothing has to notice the loss, and the stored floor is gone. It fails only if the lost revocation was made with a clock that was ahead by more than the time between the two.

We assumed that a recovery takes over a second. An existing test then revoked a user, added her again, emptied the cluster, restored it and revoked her again within one, and she stayed in. So `add-user` and `invite` now wait until the clock is past the generation that they issue, which takes up to a second just after a revocation.

## Nobody who was revoked comes back

If every record of a revocation is lost, what is left is the same as in a farm where it was never made. So the only sure way is to end credentials that may be good. The question was when. These were weighed on paper.

| Option | Why not |
|---|---|
| Always restore under a new authority | It is the simplest, and would delete the folder's record. But every node needs a new credential too, which a forced recovery of a running farm cannot wait for. It also ends every credential in a farm with one operator, where nothing is in doubt. |
| Confirm a revocation only once every replica has it | `revoke` would fail while any node is down, and it does not help a restore. |
| Allow `revoke` only from the authority's folder | The operator on duty could not revoke a stolen laptop. |
| Let the nodes' own lists prove that nothing is missing | The proof needs every node that has ever had a replica, and a disaster leaves few. Their lists are taken in, but prove nothing. |
| Have nodes hand their lists back to shard 0 by themselves | A revoked node can feed a false list to a node that has not heard of it, and that would then spread for good. |
| End every person's credential, unless the cluster's folder must have every revocation | Chosen at first, and [given up](#the-folder-proves-nothing). |
| **End every person's credential, always** | Chosen. |

The first rule was that the folder has them all if it is not a copy and nobody else has been an operator. Every credential is made from that folder, so it knows of the other operators. A copy is told by the inode and time of birth of `name-changes.jsonl`, which a file beside it records. A folder of format 13 has no such mark until its first backup, and was at first taken for the original. That let a revoked user in, as did a copy written over the original, so [the record is now sealed](bugs/folder-put-back-undoes-a-revocation.md).

The ending is one entry, for the name `*`, in the list that nodes already merge. It reaches the nodes before the shards start. It spares a client that has the authority's key, who could make a credential anyway.

## The folder proves nothing

Testing found three more ways past that rule: a copy of `operator.pem` in another folder, a file system that was rolled back, and a node that was invited and revoked after the folder was copied. The first two leave the folder just as it would be if nobody had been revoked, so no better seal could have helped.
Now nothing is inferred. The mark, the seal and the search for other operators are deleted, and only `--keep-credentials` keeps anybody's credential.

A restore also ends all nodes' credentials, with an entry `*` for nodes. The nodes that it runs on must be let off:

| Option | Trouble |
|---|---|
| Renew them into the new generation | A node may be unable to write its credential, and an interrupted restore would leave a farm of two generations. |
| Always demand `plan --replacing` | The manual's first way to restore would stop working. |
| **An entry for each, which exempts it up to that generation** | Chosen. The list that nodes are sent grows by the planned nodes. A replacing plan needs none, since its nodes are later than the entry. |

## What it costs

Every farm must give each user a new credential after such a recovery, and make its pools' tokens again. `--keep-credentials` gives the earlier behaviour.

## What remains

- **A node that another operator revoked, in commits that a forcing gives up.** It is let in unless a node that is asked knows of it. It is in the surviving roster like any good node. The restore's rule would end all the nodes that the operator does not name, and they may have the only copies of packs, so a leak would be traded for lost data.
- **A planned node's credential that was revoked from another folder,** if the operator starts that node with it again for a restore. `plan --replacing` has no such gap.
- **A revoked node can call a node that has heard from nobody.** That node's disk is the same as if nothing had been revoked, and it must answer other nodes, or no shard could elect the leader that would tell it. So no rule on that node can keep the one out and let the others in. The case is narrower now: a node that ever heard of the revocation remembers it beside its credential, even if its data is emptied or put back.
- **`revoke` of a node fails while a shard has no quorum.** That shard may be serving on the other side of a cut, so success would be untrue.
- **A pool's token and a copy of shard 0's disk make that pool's credentials.** The token must outlive a power cut, so the cluster's half must be on a disk, or derived from what is. Only a list of every pool node's key, sent to all nodes at each join, would show a forgery. [A node's token is safe](bugs/token-and-old-disk-make-a-credential.md).

## Checks that changed

Five tests in which a user's credential outlives a restore or a forcing, and the seeded test of restores, now give `--keep-credentials`.
The script `one-users-pinned-job-stops-every-restore` reads a user's file with her credential from before the restore, so its copy gives her a new one first.
