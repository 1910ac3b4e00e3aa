# Changing, forcing and moving replicas

**Problem.** [The recovery rule](recovery.md) was model-checked for a fixed set of voters. Everything that changes that set was added to it case by case:
42 bugs, 17 of them from fixes. Four versions of a *witness* rule lost joined jobs to one old disk. Forcing forged a dead voter's votes, and what it left behind could
come back and erase the rest. Any copy of a folder could claim to be the replica, and the newest won.

## Changing voters

With three voters, a joint membership commits on two. One is the leaver, whose machine is then wiped, and the other may come back with an old disk. So
the third must know of the change too.

| Option | What happened |
|---|---|
| Wait for two witnesses *inside* the joint membership, and undo it if they do not come | Three versions lost jobs: [1](bugs/undone-change-and-old-disk-lose-jobs.md), [2](bugs/finished-change-after-cut-off-undo-loses-jobs.md), [3](bugs/stall-makes-a-leader-skip-its-witnesses.md). An undo gives a change two possible ends, and no later leader knows who holds which. |
| The same, but only the leader that began it may undo it | [Lost jobs](bugs/half-caught-up-witness-loses-jobs.md), and hung for ever if a witness died. |
| No undo, but aim the joint membership at another set if a witness dies | On paper only. It has two ends again, and needs every new voter as a witness. |
| **Have the witnesses know before the joint membership** | Chosen. |

What a witness needs to know is only *who the newcomer is*, and the entry that makes that a learner says so. To drop a learner changes no majority. So:

1. The leader adds the learner, and lets it catch up.
2. Two voters that stay must hold the log up to an entry of this leader's term. Otherwise the learner is dropped (`may_begin_change`).
3. The joint membership is appended. Whoever leads then finishes it at once, or hands over if it is the leaver (`may_finish_change`).
4. The leaver stays as a learner for one more entry.
5. A replica that restarts must hear from the learners too, unless it may spare an answer (`missing_answer`).

A leader drops a learner only after it has committed an entry of its own, so a joint membership that it lacks is dead by then.

**The first draft was wrong in five ways**, which a model of these rules found within twenty minutes, before any of it ran. It had neither the hand-over nor step 4, asked
learners only if a voter was lost, and kept an older exception for voters that lag. Four of the five had one root: a replica that could still lead was missing from
the newest membership, or was not asked. Steps 3 to 5 make every membership name all who may lead by its neighbours, and the exception is deleted. The fifth is below.

**Cost.** A change takes four entries, where it took three. In a shard of three, a restart waits for a learner that has died, until the leader drops it 5 s later. If all lose power just then, it takes a forcing. [A fifth entry](sparing.md) has since cut that window to one commit.

## A disk of any age

A replaced replica used to erase itself and then say that it had nothing, which a restarting peer took for the one bad disk. A disk that was older than two replacements
could then make a majority with a replaced replica that had not heard. Now the node first writes a *note* of the committed members, and gives that as its answer. Each
membership has a voter other than the old disk that knows of the next, so the search follows the chain to the present. `a_disk_that_is_older_than_two_replacements_loses_nothing` is that history.

**What is left cannot be done.** Let c be replaced while it is away, and then b, whose folder is later emptied. Now a gets a disk from before both, c boots, and they reach only b.
Those three hold the same bytes as after a power loss in which b's disk died and nothing was ever replaced. Kiln promised to carry on there. It [now waits](a-disk-of-any-age.md), which closes this.

## Forcing

| Option | Trouble |
|---|---|
| Forge the votes of one abandoned voter, as before | Only for half of an even shard, and it leaves no trace that a returning replica must respect. |
| Put the generation in the high bits of Raft's term | An old replica adopts the term that refuses it, and can then win with it. |
| Keep one log, and make new, empty replicas beside it | The other survivors' logs are erased while the shard is on one disk. |
| Let a replica of an earlier generation join a later one by itself | It may have applied entries that the later one lacks. |
| **The survivors switch in place, and the longest log names them** | Chosen. |

A log's header has its *lineage*: a random id for each forcing. Raft's messages between lineages are dropped. A replica that hears of a descendant stops for good, and only a
descendant may erase a log. A number would not do: two halves that were both forced would have the same one. A leadership's number has the generation above its index, since
nodes refuse a leader with a lower one, and a forcing may shorten the log.

- All of them [stop first](bugs/forcing-is-not-atomic.md). Then the longest log switches, and each other only if it is no longer than that. So an interrupted forcing can be forced again.
- A switched replica that lacks the new entry would go by its old members after a restart: the model's fifth finding. It now gets a note too.
- A shard that was forced down to one replica does not restart by itself. It may have grown since, and this be its old disk.
- A commit may be lost if those that are gone are a majority of either set (`may_lose_commits`). A replica counts as gone if its log ends in a damaged write, which its header remembers until
  it has caught up, or if it has restarted and the operator has not named it. A torn write looks the same, so this sometimes asks needlessly. A last write that has turned to *zeros* looks like none at all, and is an old disk.
- Fencing is asked for, and is not a flag that must be given. If nothing is at risk, the abandoned are no majority by themselves, so it is not a precondition, and scripts keep working.

## Moving

A replica runs only at the address that its log has for it. Elsewhere it is *shelved*: lost to its peers, but good for a forcing. The leader replaces it on the same node. That deleted the claims, the
search for twins, and every way of learning an address. The node has the same rule for its other work: its folder records its address, and the roster refuses a change of address unless the folder is new or has just been moved.
A copy of a whole machine has the same configuration, so a node also dials its own address, and stops if another process of its name answers.

**Cost.** A move copies the shard's state once. To move half of a shard's replicas at once, or one of three while another restarts, takes a forcing, which loses nothing. `kiln cluster up` does that by itself.

## Size

Leaving the number of voters to the operator was considered. But farms that grow from two or three machines rely on it, and growth is now the same change as any other, so it stayed. The header has the size
at bootstrap, and a shard goes back towards that when a voter has nowhere to go. That ended [two](bugs/farm-of-two-cannot-give-back-a-third-node.md) [hangs](bugs/drain-hangs-while-a-shard-of-two-grows.md), and lets a forced shard grow back.

## Tests that were replaced

| Was | Is |
|---|---|
| Five tests of twins that displace each other, and three of missed moves and stale claims | `moving::*`: a copy never votes or stops a shard, the machine that was left makes no quorum, and a missed move costs nothing. |
| Nodes that move at once, or move and lose a disk, find each other | Those that move at once wait to be forced, and lose nothing. Only the simulation has a move beside a lost disk. |
| `abandoned_nodes_that_return_*`, one of them expected to fail | One test of both orders, in which nothing that the new generation accepted is erased. |
| A change that lacks a witness waits | It ends. The histories of an old disk after a drain are kept, and now also wipe the leaver. |
| Forcing is refused for one of three, or a half that missed commits | It says who is at risk, and the command refuses until they are named. |
| The scripts that move a node | They run `kiln node --moved` first. `abandoned-nodes-*` checks that fencing is asked for, and with or without it that no job of the new generation is lost. |

Checked independently, some of these are weaker than what they replace. Two tests of a drain ask the leaver to lead, and the change has finished before it can, so only the model and
the simulation reach that case. The test of a missed move no longer has the moved node lead. And the test of abandoned nodes now accepts that an unfenced majority commits doomed jobs.

## A spare voter

A forcing keeps every replica that answers, so in the middle of a replacement it keeps both the newcomer and the leaver. Nothing shrank a shard whose voters were all sound, and seeds 89 and 185 of the `rush` simulation ended with one too many.
To leave the newcomer out of the forcing would give up a log that may be needed. So a leader now gives up a voter whenever it has more than its size allows, by the ordinary change. Both seeds pass, and the model has the step from five to four.

Seed 5670 of `consensus` was the scenario's fault, as its log shows: a drain had ended, and both remaining replicas were then taken away. The scenario now always leaves one.
