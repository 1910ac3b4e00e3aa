# Which nodes can keep a copy

**The problem.** Writes, partners, repair, the ledger, the survey of racks, drains and the health check each filtered the roster in their own way, and each forgot a case.
Independent testing found [two](bugs/diskless-rack-stops-all-repair.md) [losses](bugs/drained-nodes-result-is-lost-with-one-rack.md) and four stalls from that.
No test saw them, since the store's rig gave every node `disk_bytes = 0` and a disk, and its simulation had only equal nodes without racks.

## The design

There are two questions, and each has one answer.

- **Is it meant to keep copies?** `NodeInfo::keeps_copies`: it is steady and has `disk_bytes`. Such a node is a *keeper*. Only keepers in service are offered packs, are counted, or decide how far apart copies must be.
- **Would it take one now?** Only the node knows, so `Stats::usable_bytes` is asked, and only after a refusal.

Two rules make a stale or wrong answer harmless. A node's partners are as far apart as copies must be *without the node*, so it does not matter why it cannot keep its own copy.
And repair tries some targets at every distance, so it does not matter why far ones refuse.

| Option | Why not |
|---|---|
| Add draining and diskless writers to the exception that transient ones had | The leader does not know that a node is stopping, or that its disk has just failed. |
| Put the state of each disk in the roster | It changes faster than the log should. A wrong verdict would also lower the number of copies that every pack is asked for. |
| Have repair try every target | In a full farm of 6,000 nodes, that is 6,000 transfers of each pack in each round. |
| Leave diskless nodes out of the store's roster altogether | An upload takes one copy for enough if the roster has one node. They are also the witnesses of others' links. |
| Have the ledger check racks too | It cannot know that a rack is full. |

## What nearly went wrong

No more copies are asked for than there are nodes to keep them. Diskless nodes used to pad that number, and so by accident kept `drain` and `wait` from succeeding when the stores were too few.
Without them, a pack with one copy on the last keeper is not short. So the operator's commands now count keepers themselves, and a pack with no copy is short even if no keeper is up.

## The simulation

Seeds from 1,000,000 have three keepers in one rack, beside a rack of diskless, transient, draining or broken nodes with at most one keeper. They use the real `PartnerRing`.
Each begins with 25 calm periods, in which something must be stored, and every receipt must be as far apart as the layout allows. The usual faults follow, always with wiped disks.

The first 40 seeds pass. With a fix taken out:

| Taken out | Seeds that failed | What the checker said |
|---|---|---|
| Diskless nodes are not keepers, and repair's two fixes | 2 of 16 | Nothing could be stored. |
| Repair's choice of keepers, and its tries at each distance | 2 of 16 | A pack has one copy. |
| Partners that are apart without the writer | 3 of 16 | A result's copies are too close together. |
| A store that refuses packs has no room | 5 of 40, but none of the first 16 | Nothing could be stored. |

CI runs eight seeds, so the last fix is held only by its test in the store's rig.
