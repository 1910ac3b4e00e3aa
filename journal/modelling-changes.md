# A model of changing voters

**Problem.** The [model of recovery](recovery.md#the-model) has a fixed set of voters. Four rules for changing them were each argued on paper, and each lost jobs.
So [the fifth](membership.md) was model-checked while it was being written. The model is `crates/consensus/tests/model/changes`.

## What is in it

Leaders add learners, begin and finish changes, and have replicas erase themselves. Any replica may restart, be emptied, or come back with any prefix of any log that names it.
An operator may force any replicas. No new leader may lack a commit, and a forcing may lose one only if it says so. Each decision that is a pure function is made by `recovery/rule.rs`.

| Choice | Why | What it misses |
|---|---|---|
| Entries are only memberships | The entry that ends a change is already a commit of the new voters alone. | |
| An election is one step, and so is a recovery | A change takes four entries and a fourth replica, and the model of messages needs 92 million states for two entries. | Races within a round of asking, and campaigns that fail. The other model has those, for fixed voters. |
| An acknowledgement counts even after it has been forgotten | Most of the counterexamples below need that. | |
| An old disk has any prefix of a log that exists now | To record backups would multiply the states. This is more than can happen, so each counterexample was checked by hand. | A branch that no disk has any longer. |
| Each replica has a node of its own, and a forcing is one step | Time. | A disk that goes back to an earlier replica of its node, and interrupted forcings. The [simulation](simulating-changes.md) has the first, and forcings that are tried again. |

Sorting the first voters, forgetting acknowledgements that are short of the commits, and skipping appends that add nothing took one search from 1,170,110 states to 121,912. They were not measured apart.

## What it found

The draft had looked sound on paper, to two readers. Each of these loses a commit to one old disk.

| History | First fix tried | What was kept |
|---|---|---|
| The newcomer is elected while the others still list it as a learner. The old disk does not ask it, and it commits with a forgotten acknowledgement. | Ask learners. | That. |
| The leaver leads, and appends the new voters. It is then no voter in its own list, so its log is left out of the floor. | A leaver hands over. To count its log would give a floor that nobody who can be elected reaches. | That. |
| From four to three, the leaver is elected, and is the one answer that is spared. | Spare none unless every set in any voter's list is even. | The leaver stays a learner for one more entry. |
| A voter that has only restarted has a floor, so its older list is passed over. It still follows a leader that only that list names. | Go by its term, not its floor. | The same. |
| **That fix was wrong**, which took two elections to show: a voter on a dead branch votes for a leaver that even its own list lacks. | | The same, and older lists are no longer looked at. |
| A replica that a forcing kept, but that lacks its entry, goes by its old members. | | It notes the new ones at once. |
| A shard is forced down to one and grows, and that disk goes back. | | One voter does not recover by itself. |

The wrong guess was to mend each history by asking a few more replicas, going by what the others' lists happened to say. Two such mends held for one election. What worked was to make the
newest list name everyone who may lead, and that deleted a rule.

## What was searched

Each has one old disk. "Wipe" is a disk that is emptied as well: a voter's while no other is bad, or a former voter's.

| Voters | Changes | Elections | Also | States | Run |
|---|---|---|---|---|---|
| 3 | 1 | 1 | a wipe; or a restart | 288,185; 925,233 | always |
| 3 to 4; 2 to 3; 4 to 4 or 3 | 1 | 1 | a wipe for the second | 176,285; 20,426; 1,350,493 | always |
| 3 | 2 | 0 | a wipe | 637,445 | always |
| 3 | 1 | 1 | a forcing | 601,501 | always |
| 4 | 0 | 2 | a forcing and a restart | 152,755 | always |
| 3 | 1 | 2 | a wipe | 3,740,561 | with `--ignored` |
| 4 | 1 | 1 | a wipe | 2,929,203 | with `--ignored` |
| 3 | 2 | 1 | a wipe | 29,066,851 | with `--ignored` |
| 3 | 1 | 1 | a second old disk, once the first is sound | 396,793 | with `--ignored` |

An election that would lose a commit is tried beyond the bound. Three searches were stopped unfinished, and had found nothing: three changes after 21 million states, four voters with two elections after 25 million, and a forcing
with two elections after 7 million. Five voters, and two forcings, were not searched.

The tests take out each of 13 rules and assumptions in turn (`Rule`), require a loss, and require that the same history loses nothing with the rule back.

## Forcings that are interrupted

A forcing is one step above, so [the two rules](bugs/forcing-is-not-atomic.md) by which a plan takes up an interrupted one were not searched. To add their steps would have multiplied 600,000 states.
They have a model of their own, `crates/consensus/src/forcing/model.rs`, which leaves out old disks and changes of voters and runs the real planner. A forcing stops after any of its writes, and the next hears any nodes.
Four nodes with two forcings take 204,641 states, and three nodes with three take 1,852,532. Neither loses a commit without a warning.

**Its first version passed, and proved nothing.** Three faults were put into the planner, and it found none of them. Each showed something that the model lacked.

| Fault | What the model needed |
|---|---|
| A generation is taken never to have begun, whoever may have entered it | Replicas that are trusted because they have not restarted |
| Only the latest note is weighed | Fenced nodes that hear of the new generation |
| A log is compared only with the first forcing since | Failed campaigns, which give an old log a high term; and an operator who vouches for every node that answers |

It now finds all three. That was checked by hand, since the faults are in the product's code. Before that it gave one false alarm, by fencing the abandoned only from the new generation's first commit.
