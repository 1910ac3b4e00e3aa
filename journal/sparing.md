# Restarting beside a member that cannot help

**Problem.** [The rule for restarts](recovery.md) lost nothing, but independent testing stopped a shard for good in three ways while a sound majority was up: beside
[a dead fourth](bugs/restart-beside-a-dead-fourth-stops-a-shard.md), [a dead newcomer](bugs/dead-newcomer-stops-a-restarted-shard.md) and [a read-only log](bugs/one-unwritable-ledger-stops-a-restarted-shard.md).
[The model of changes](modelling-changes.md) checked only safety, which a rule that always waits would pass.

## Progress in the model

In every state with sound disks, one member that the shard should be able to spare now dies, and the rest restart. All must get floors, and one must be elected. The old rule fails that with three voters and with four.
Every check of safety is kept, and both models have gained the steps below.

The check leaves out two kinds of state. One is [the commit before or after a joint membership](#what-is-left). The model found the other, in which plain Raft is stuck too. In a shard of four, a deposed leader alone has a joint membership.
Its successor sends its first entry only to the newcomer, and dies. The deposed one needs the newcomer's vote, and the others need its own. That has not been seen outside the model.

## A joint membership of four and three

| Option | What happened |
|---|---|
| Begin the change only if all who stay are sound | Not built. A leader learns of a death 2 s late, so this only narrows the window. |
| Spare a voter that is in no odd set | Built, in 5a2227c6. **The model lost a commit.** The leaver is elected, and commits with a forgotten acknowledgement. The deposed leader then goes on to the three new voters, and is elected by two. |
| **The same, but not while any answer comes from a leader** | Chosen. A leader that has no quorum in such a membership resigns after about 4 s, by starting its replica again. |

The wrong guess was that only the silent replica could be acting on a membership that no answer has. One that has answered can append it afterwards.
A second wrong guess was that a leader which has restarted has no append on its way. [That lost a commit too](bugs/late-append-after-sparing-loses-a-commit.md), so a leader now writes a membership before it sends it.

## A newcomer

A learner must be asked, since it may have a joint membership that the others lack, and lead by it.

| Option | Trouble |
|---|---|
| Spare it if no voter has voted for it | It may hold a forgotten vote, and get another later. A term then has two leaders. |
| Have the voters ignore it first | That promise would have to outlive their own restarts. |
| Send it the joint membership only after most old voters | With two racks their acknowledgements wait for the newcomer's. And an answer does not tell a newcomer from a leaver. |
| **It catches up under a membership from which no change begins** | Chosen, and the only one built. From its announcement on, the protocol is the old one. |

That *provisional* membership has the same voters twice. So nothing new is stored or sent, and an earlier release takes it for a joint membership, which is safe. A change takes five entries, where it took four.

## A log that cannot be written

To count it as lost would be simplest. But a full disk beside an old one loses nothing today, and would then. So the replica *lends* the end of its log to peers that are below their floor.
They take it only if their log then ends later, so they drop nothing that may have committed. A loan is an append of term zero, which an earlier release refuses as out of date.

A peer that would need the lender's snapshot, or whose log parted from it over 3 MiB back, cannot borrow. One borrower is enough. A log that cannot be read still counts as silent.

## A replica that starts again within its process

It has forgotten nothing, so if a peer is silent it uses the floor that it remembers. Seed 10101969 of `faults` [needed that](bugs/brief-disk-failure-waits-for-a-dead-peer.md).

## What is left

Three voters must still hear from a newcomer that has just been announced, and from a leaver that has just lost its vote. Each lasts for one commit. The other replica may hold a forgotten vote, and no answer can show that.
To close it, a candidate would have to learn from one voter that another has restarted, which changes Raft's messages. That was not tried.
