# No rack has a majority of a shard's voters

**Problem.** Small results and pins are only in a shard's log. With three voters in two racks, one rack has a majority. [The leader held back its acknowledgements](two-racks.md) until the other rack had the entry,
and excused that rack once probes and timeouts said that it was down. Every excuse was a window in which a confirmed commit was in one rack. Two were still known after three rounds of fixes:

- The smaller rack's replica dies, and then its replacement while it catches up. No spare can be given a replica during a change, so none was waited for.
- A farm that is down to one machine confirmed commits on it alone.

A timeout cannot tell a dead rack from a cut link, so no better timeout would have closed them.

**Rule.** Where the farm has several racks, none has more than half of a shard's voters, and only Raft's majority commits. In a farm of one rack, the same goes for machines.
The roster says what the farm is. A node that is down counts until an operator drains or removes it. The held acknowledgements, the spares, their probes and their three timeouts are deleted.

## The model came first

`tests/model/changes` gives each replica one of two racks, and checks in every state that the longest log of either rack has every confirmed command. A timeout may end at any step of a model, so the old design is plain Raft there.

| Model | Result |
|---|---|
| Voters in racks a, a, b, and commands are never held back | The old loss: an election, and one append within a. |
| Commands wait while one rack has a majority, but a change may give it one | **A loss,** which was not expected: see below. |
| Both rules, from aab, aabb, ab and aaa | None. |
| Two voters come or go in one change, with an old disk and an empty one | None, in 513,033 states from two voters, 93,517 from three and 4,188,966 from four. |

**The wrong guess.** The first plan was to keep changes of one voter, and to go from aabb to ab by way of aab while commands wait. But a command may be on only one replica in b. If that one leaves, the majority in a commits its removal alone, and it erases itself.
The command is then only in a. So no change may give a rack a majority even for a moment, and two racks gain and lose voters in pairs.

## Options

| Option | Trouble |
|---|---|
| Keep the spares, and mend the two windows | The fourth fix of one design. |
| Only plan and place by the rule | Shards of format 12 break it already. So does any shard when racks are named, or when a farm of one machine gets a second. |
| Hold commands only if the *voters* span two racks | A shard that is all in one rack goes on confirming there, though the farm has another. Format 12 left such shards behind whenever a second machine had been away for 45 s. |
| Record the racks in each membership, or their kind in the log's header | Racks may be named at any time, so the record would go stale. It also changes the log's format. |
| **Place by the rule, and hold commands while the roster shows it broken** | Chosen. The log's format is unchanged. |

A shard in breach first shrinks, which copies nothing: aab becomes ab in three entries, commands go on, and it then grows to aabb or abc. From aaa it goes to aab and then ab.
It cannot go there in one step, since a change needs two voters that stay as [witnesses](membership.md#changing-voters). `may_begin_change` used to accept one.

Holding commands makes three deadlocks possible, since the roster itself changes only by commands.

| Deadlock | Way out |
|---|---|
| The roster says that the other rack's nodes are down, and they cannot join | While commands wait, the leader asks those nodes directly. |
| At bootstrap, a voter's rack is unknown until it has joined | Nothing is held until every voter is in the roster. `plan` has kept to the rule. |
| The other rack is gone for good, and removing it takes a commit | `force-recover` accepts a shard whose leader holds commands. After a forcing, a node counts only once it has joined again. |

The last of those was first done without any new state: in a forced shard, a second rack counted only once it had a voter (93dfea38). But a shard stays forced for ever.
Five of the first 200 simulated seeds had a shard that was forced long before, was all in one rack, and committed while the other was away. So the shard's state now has the nodes that have not joined since the last forcing, and consensus has no special case.

## What it costs

- **A farm of two racks or machines stops when either is lost,** until it returns or an operator forces the shards. It used to go on without the smaller. The forcing loses nothing, and needs no `--accept-loss`. `plan` and `status` say so.
- If one side has a single node, a shard has two voters. It then stops while either of those nodes is down, and an emptied disk takes a forcing.
- A second machine that only runs tasks makes a farm of one stop with it, unless its nodes are transient or are left out of `replicas_on`. Nodes without disk space count too: to leave them out gave a farm of two stores on one machine fewer replicas than before.
- A node that is the first of a second rack or machine stops the shards if it joins and cannot take a replica, as behind a firewall. The operator must mend it, or stop it and force the shards.
  That also catches a node that is invited with no `rack` into a farm whose nodes all name the same one.
- On three machines, a dead replica is no longer replaced beside another. The shard waits for the machine, or takes two voters on each of the others.

## What is left

- After a forcing has left a shard in one rack, commits are in that rack alone until a node of another has joined. The operator asked for that, and `status` calls the farm degraded.
- What was committed before racks were named, or by format 12 while it had excused a rack, is in both only once the shard has moved its voters. That includes entries that an earlier leader had appended, which a new leader commits as Raft requires.
- If a voter in one rack dies and the whole other rack is then lost, that is two faults. The survivor cannot tell what its neighbour had acknowledged, and `force-recover` asks for `--accept-loss`.

## Replicas on chosen nodes

`plan --replicas-on` could have chosen only the first replicas. But a fourth replica, or any replacement, would then go to a busy worker within a minute. A flag in each node's hello would have changed the roster's format.
So it is a shared setting, `replicas_on`, by which a leader filters its hosts. Only those nodes' racks count for the rule, so `plan` refuses a list that is all in one rack of several.

## Tests and scripts that changed

| Was | Is, and why |
|---|---|
| Ten tests of held acknowledgements and spares in `group/racks.rs` and `group/open.rs` | Three had a shard go on without the smaller rack, which is withdrawn. The others are now one check over nine layouts, three kinds of side and either loss, which also requires that the forcing warns of nothing, and tests of dead replicas and of each known loss. |
| `replicas_do_not_move_to_a_second_machine_where_that_would_not_help` | They must move now. A new test has a dead replica stay where its only host would give a machine a majority. |
| `replicas_that_doubled_up_are_spread_again`, with three replicas | It has four, since two of three may no longer share a machine. |
| Two tests that expected aab | They expect aabb, and one replica of two. |
| The script `drained-nodes-result-is-lost-with-one-rack` | It proves nothing as it is: its set-up runs `cluster wait`, which rightly refuses, since one machine is a whole rack of two. Without that line it holds. |
| The script `one-failed-disk-stops-every-write` | The same. Its failed disk is also the only node of one of two racks, so the shards now stop with it. It holds without `wait`, and with a second node in that rack that has no disk space. That still leaves the rack no working store. |

Of the 32 scripts of earlier bugs about replicas, racks, drains and forcing, 29 held and none showed its bug. The third that proved nothing, `half-caught-up-witness-loses-jobs`, could not set up its fault before either.

Each run of the simulation's `consensus` and `changes` now goes on after its last audit: its farm is divided in two, its members change under the adversary, and one side is destroyed. The history before that draws the same numbers as it did.

| Sabotage | Seeds that fail |
|---|---|
| Commands are never held back | 21 of 100 of `consensus`, each because one rack committed while the other was away |
| Placement ignores the rule too | 91 of 100 of `consensus`: 27 for that reason, and the rest for their number of voters. 32 of 40 of `changes`, all for their number of voters. |

Of 1,000 new seeds of `changes`, from 14100000, 998 passed. The other two, 14100222 and 14100668, drained one of four nodes under a shard that was planned with four replicas.
`kiln cluster drain` refuses that, but the new part of the scenario did not. It now makes the command's check, and adds machines instead.
