# Commits in a farm of two racks

This design has been replaced: [no rack has a majority](no-majority-in-one-rack.md) now.

**Problem.** Everything stored is promised to be in two racks. A small result or a pin is only in its shard's log, and with two racks one of them has a majority of the replicas.
On real processes a pin was confirmed in 0.17 s while the smaller rack's replica was stalled, and [was gone](bugs/pin-is-lost-with-the-larger-of-two-racks.md) after the larger rack was lost.

| Option | |
|---|---|
| Two replicas in each rack | Every commit is in both, but the shard stops with either. |
| A quorum of a majority *and* two racks, dropped by a change of members when a rack is down | That change cannot itself commit without the rack. |
| The leader applies an entry only once it is in two racks | Followers learn of the commit anyway, and any replica may answer a join. |
| Each call that confirms something waits | One that is forgotten loses data, and nodes act on commits too. |
| **The leader holds back the larger rack's acknowledgements** | Raft's commit is then the one place. To Raft it is a slow network, so elections, the rule for restarts and the model are unchanged. |

Only the last was built (`consensus/replica/racks.rs`). Where no rack has a majority, nothing is held. With one rack or none, machines take the racks' place.

A new leader commits its predecessor's entries before it has read the roster. So replicas say their racks in their own messages, and one that has not been heard from is waited for.

## When the other rack counts as down

The first idea was to go on as soon as the smaller rack's *replica* is down. Any restart of that one node would then leave commits in one rack for up to 45 s, beside a rack that is up.
So the leader also asks up to eight *spares*, which are nodes in service in other racks. If one answers, commits wait, and it gets a replica at once.
That seemed to need a commit itself. But openraft sends a learner the log as soon as its entry is appended, so it is enough that a learner's copy counts.

| The smaller rack | Commits wait | Then they are in |
|---|---|---|
| is slow | for it: a pin took 1.8 s beside a stall of 1.5 s and a restart | two racks |
| has a dead replica, and a spare | for the new replica: 0.3 to 0.4 s with a small ledger | two racks |
| is killed | once, for under 0.5 s | one rack |
| is silent | once, for under 2.5 s | one rack |
| answers, but stores nothing | once, for 10 s, and 5 s more for a spare | two racks if the spare works |

The first two figures are from real processes, and the rest from simulated time. A rack that stores nothing is not waited for again until it has stored something, or a failed disk would stall the shard at each retry.
A follower starts to ask when its leader falls silent. Otherwise the election and two of these waits would come one after another.

Independent testing found two holes in that: [machines had no spares, and a newcomer's death stalled the shard](bugs/spare-is-never-given-a-replica.md).

## What it costs, and what is left

- Such a farm commits at the pace of the smaller rack's disk and link.
- Restarting the node that has the smaller rack's replica moves that replica, if the rack has another node.
- What is committed while the smaller rack is down is in one rack until that has caught up, as objects are. A snapshot that takes over 15 s to arrive counts as down, and so does a node of another release.
- If the smaller rack's replica was the leader and dies, its successor commits its last entries before it knows of any spare. The dead node has those, unless it died before writing them.
- `force-recover` still needs `--accept-loss`, since the survivor cannot know whether it was taken to be down.
