# Simulating changes of members

**Problem.** [The simulation](simulation.md) found none of the losses in changing a shard's members. It turned fourth replicas off, never drained, forced or copied a replica, and struck at random.

    cargo run -p kiln-sim -- consensus --count 1000     # consensus alone, about 0.8 s of one core each
    cargo run -p kiln-sim -- changes --count 100        # with the ledger, workers and jobs

A seed makes a farm, of which three in ten have the settings that ship, and changes it up to four times: a drain, growth, a death, an empty disk, a move with or without the old machine
running on, a copy of one folder or of all, or a forcing. Machines are cut off, paused, powered off, unheard, put on narrow links or lose their large packets, and messages come late.
Whatever any replica has applied must stay in the log, and no replaced leader may be confirmed. Once the faults end, every shard must reach its full size and commit. The older simulation gained the new
faults of the network and the settings too.

## Aiming

A loss needs two things: members that disagree on who votes, and then an old disk beside those that know least. So there are two phases.

1. **Stir.** Bytes move only between steps, so the adversary sees a leader append a membership before anyone else does. Each kind of moment has weighted targets, such as a voter that is to stay.
2. **Ambush.** All that know the latest go away but one, whose disk goes back. All that were away return.

| Tried | Seeds that lost a commit, with no witnesses required |
|---|---|
| The same targets for a change that ends and one that is undone; those that are away return at three moves in four | 0 of 100 |
| Targets of their own; those that are away return only if the shard needs them; the old disk is one that they trust | 4 of 100 |
| And stop stirring once a change has ended behind somebody's back | 5 of 200, but only then were the two rarest below found |

More faults had made it worse, since each return told the ignorant what they had missed. The three changes of the second row were made together.

## What it rediscovers

Each fix was taken out of b2310fb in a scratch build, and only the kind of change in question was run. Where logs have forked, one of openraft's assertions often fails before the checker does, and that counts.

| Loss | Taken out | Seeds |
|---|---|---|
| [half-caught-up-witness](bugs/half-caught-up-witness-loses-jobs.md) | nothing | 2 of 501, both by the finder's very order of events. Both pass with the mend that the finder proposed. |
| [old-disk-after-drain](bugs/old-disk-after-drain-loses-jobs.md) | the witnesses; their second fix | 5 of 200; 5 of 200 |
| [old-disk-after-unjoint-change](bugs/old-disk-after-unjoint-change-loses-jobs.md) | the joint membership | 10 of 500 |
| [old-disk-after-split-growth](bugs/old-disk-after-split-growth-loses-jobs.md) | the same, for growth | 4 of 1,500, which had 229 growths. It was 0 of 2,000 until the adversary remembered which voter was the newcomer. |
| [undone-change](bugs/undone-change-and-old-disk-lose-jobs.md) | that no later leader undoes | 2 of 300 |
| [finished-change](bugs/finished-change-after-cut-off-undo-loses-jobs.md) | the wait without a limit | 3 of 300 |
| [stall-makes-a-leader-skip](bugs/stall-makes-a-leader-skip-its-witnesses.md) | the same | **Not by its own order of events.** All three above are the other's. |
| [copied-node-votes-twice](bugs/copied-node-votes-twice-and-loses-jobs.md) | the claims | 5 of 200 |
| [new-replica-votes-with-the-old-twin](bugs/new-replica-votes-with-the-old-twin.md) | a new replica's claims | **0 of 300.** It takes a twin and an empty disk at once, and a round has one change. |
| [abandoned-nodes](bugs/abandoned-nodes-outvote-the-forced.md) | nothing | 7 of 200, and 4 more made no progress |
| A copied farm | nothing | 36 of 50 |
| A drain hangs if its witness dies | nothing | 4 of 501 gave up waiting. One like them was read. |

A disk that is older than two replacements was not rediscovered. The twins' hangs need the node's own start-up, which is not simulated, and a slow newcomer is judged only after its link has healed.

## On the present design

[The model](modelling-changes.md) had found the design's flaws before it ran. Then 2,200 seeds of consensus alone, 400 with jobs and 600 of the older simulation were run. Two failed: the one that is still open, and one by a mistake below.

A further run, of drains alone, found a fault. A restarted replica has forgotten how far its log is committed. If a snapshot then conflicted with the end of that log, openraft cut it back to its last *known* commit before the snapshot was on disk.
That dropped later commits for a moment, and failed an assertion of openraft's in a debug build. Kiln now cuts the log at the conflict first. `snapshots::*` in `crates/consensus/tests/group` failed without that.

| Taken out | Seeds that failed | As |
|---|---|---|
| Generations | 60 of 60 | no progress, or a failed assertion |
| That a replica runs only at its address | 24 of 60 | a move never ends. No copy lost anything, since no peer calls it. |
| A forcing's warning | 5 of 30 | a loss that was not accepted |
| That one voter does not recover by itself | 5 of 100 | a lost commit, or no progress |
| The witnesses | 1 of 300 | a lost commit |
| The joint membership | 1 of 300 | a lost commit |
| The notes | **0 of about 750** | The model guards this too, and so does a directed test. |
| The leaver as a learner; asking learners; handing over | **0 of 200 each** | Each needs an acknowledgement that is forgotten within milliseconds. Only the model guards these. |

A majority that is abandoned but not fenced may replace the forced survivor while they are apart. Then neither generation names the other's nodes, so the old one went on leading after the
network had healed. A leader now asks its contacts, and all that have been members since it started, every 5 s. `left_behind::*` in `crates/consensus/tests/group` holds that; about one seed in 2,000 had met it.

## What the older simulation gave up

A replica that has moved is now replaced, so a move counts as the one bad disk. If another of three restarts first, the shard needs an operator. The simulation forces it only while a replica
says that it waits for the old address, and still requires that nothing is lost. It first required that no loss be warned of either. That failed 7 of 800 seeds, in which the operator was warned although nothing
was missing. In the two that were read, replicas that had been vouched for were doubted, as after a torn write.

## Mistakes in the simulation itself

- It read each replica's status outside its process, and so by the real clock. That was harmless until something looked at how long a leader had been out of touch.
- It took an abandoned generation that had elected a leader for the healthy shard, and kept the real one away.
- In a shard of two it rolled back one disk, and then removed the other with the machine that a node had left. Such moves are now made only in larger shards.
