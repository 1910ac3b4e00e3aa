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
| **End every person's credential, unless the cluster's folder must have every revocation** | Chosen. |

The folder has them all if it is not a copy and nobody else has been an operator. Every credential is made from that folder, so it knows of the other operators. A copy is told by the inode and time of birth of `name-changes.jsonl`, which a file beside it records. A folder of format 13 has no such mark until its first backup, and was at first taken for the original. That let a revoked user in, as did a copy written over the original, so [the record is now sealed](bugs/folder-put-back-undoes-a-revocation.md).

The ending is one entry, for the name `*`, in the list that nodes already merge. It reaches the nodes before the shards start. It spares a client that has the authority's key, who could make a credential anyway.
A restore also ends the known nodes that are not in the plan, and `plan --replacing` ends the lost cluster's planned nodes.

## What it costs

A farm with several operators must give every user a new credential after such a recovery, and make its pools' tokens again. `--keep-credentials` gives the earlier behaviour. A farm whose cluster folder is a copy pays the same.

## What remains

- **Two folders with the same `operator.pem`.** A revocation from the copy is unknown to the original, and nothing shows that the copy exists. It survives only if a node that heard of it still has its list. The folder's record cannot tell this farm from one with no copy, so only ending every credential every time would close it.
- **A node that another operator revoked, in commits that a forcing gives up.** It is let in unless a node that is asked knows of it. To end every node's credential would stop the farm that is being recovered.
- **A node that was invited and revoked after the folder was copied.** A restore from the copy cannot name it, and the entry `*` covers only people. A fix needs such an entry for nodes, which spares the planned ones, in both the nodes' lists and the registry. It was not tried.
- **A revoked node can call a node that has heard from nobody.** That node's disk is the same as if nothing had been revoked, and it must answer other nodes, or no shard could elect the leader that would tell it. So no rule on that node can keep the one out and let the others in. The case is narrower now: a node that ever heard of the revocation remembers it beside its credential, even if its data is emptied or put back.
- **`revoke` of a node fails while a shard has no quorum.** That shard may be serving on the other side of a cut, so success would be untrue.
- **A token and an old copy of shard 0's disk make that node's credential again.** The two halves are the invitation's key, which is all that a verifier sees, so the second credential is as good as the first. A fix must have every node and client learn each invited node's own key, as they learn revocations. It was not tried.
