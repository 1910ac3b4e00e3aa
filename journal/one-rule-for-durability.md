# One rule says what is durable

**Problem.** Commits, writers, the ledger's receipts, `plan`, `drain` and `status` each counted racks in their own way, and each had its own excuse for doing without one.
Independent testing lost joined jobs and pins with one rack in six ways, mostly on farms that called themselves healthy:

| The second rack | Who stopped counting it |
|---|---|
| [was left out of `replicas_on`](bugs/replicas-on-leaves-every-shard-in-one-rack.md) | The shard's leader, `invite` and `drain` |
| [had no disks](bugs/status-says-nothing-is-lost-with-the-only-rack-that-has-disks.md) | Writers and `status` |
| [was full, was down, or was just stopping](bugs/copies-go-to-one-rack-while-the-other-is-full-or-away.md) | Writers. The ledger never looked at racks. |
| [was really a second node on a machine of the first](bugs/second-node-on-a-machine-puts-a-whole-shard-on-it.md) | Nobody, which was the trouble |

[An earlier fix](racks.md#the-last-rack-with-room) had added the excuse for a full rack on purpose, so that no write would fail. It then turned out to excuse a node that had got SIGTERM too.

**Rule.** `Durability` in `types/durability.rs` is computed from the nodes that count: the steady ones, whether up, down or full. Only a drain, a removal or a forced recovery takes one out.
It says which domain may not have most of a shard's voters, and how far apart copies must be. `LayoutFlaw` says when no choice of nodes could meet it. Commands refuse to cause a flaw, and `status` reports one.
The survey for the last rack, its cache, its call, the partner that stood for a machine that was down, and the ledger's own test of machines are deleted.

## Options

| Option | Trouble |
|---|---|
| Go on writing, and have `status` warn | The join has returned by then. |
| Put replicas outside `replicas_on` when the list is all in one rack | Nothing would stop, but the setting says "only", and may be about trust. |
| Let the partners imply the rule, as they did for machines | No partner can stand for a rack without disks, and one that is down may be in a rack that has been given up. The rule now travels beside them. |
| Keep counting a rack after a forcing, until it is removed | `remove` refuses to leave too few nodes, so a farm of two racks could not write until it had a new machine. |
| Count a machine without disks in a farm that names no racks | A storage server with diskless workers would stop, which [was once fixed as a bug](bugs/diskless-machine-makes-empty-disks-full.md). Its data is on one machine, and `status` calls it degraded. This is the rule's one exception. |
| Merge two racks that share a machine | One stray node would turn two racks into one, silently. A machine is put in one rack instead. |

The ledger now checks receipts by the rule, so the nodes that a forcing gave up moved from the shard's state into the roster. It keeps the rule cached, since a farm of one named rack would otherwise scan its roster for each receipt.
Writers count a given-up node until it is also down. Otherwise the first rack to join after a forcing could confirm writes alone.

## The model

`consensus/replica/farm/model.rs` makes 2,000 random farms, and takes twelve random actions on each: adding, draining, killing and starting nodes, and editing racks and disks by hand.
It runs the real rule, choice of voters and choice of partners. After each action and each change of voters, it takes away every rack and machine in turn, and checks every majority and every pair of copies that would be accepted.
It also checks the opposite: a farm with no flaw and all nodes up commits and writes. It has no elections and no forcings, which [the other model](no-majority-in-one-rack.md#the-model-came-first) and the simulation have.

## What it costs

| Farm | Before | Now |
|---|---|---|
| One machine, one rack, or three racks with disks, of which one is lost | | No change |
| Only one rack with disks is up | Writes went on there. | They wait, until a second is back, or the others are drained, removed or forced out. |
| Every rack but one is full, or its only disks have failed | The same | A put fails, and a task's write waits ten minutes first. So two racks hold no more than the smaller one does. |
| A second rack has no disks | The same | The command is refused. A farm that upgrades in this layout stores nothing until it is changed. |
| `replicas_on` is all in one rack of several | Commits went on there. | The command is refused. A farm that upgrades in this layout commits nothing until the setting names a node elsewhere. |

A healthy farm sends the same packs to the same nodes, and repair no longer surveys the racks in each round. Speed was not measured.

## What cannot be fixed

- **A cluster of one node** has one disk. `plan` warns in capitals, and such a cluster cannot grow.
- **After a forcing,** commits are in one rack until a node of another joins. That is the operator's command, and the farm is degraded meanwhile.
- **What was confirmed before a second rack existed** is in one rack until voters and packs have moved. `status` now counts such packs, where it used to count only those that had lost a copy.
- **A dead voter and then the whole other rack** are two faults. With voters a1, a2, b1 and b2, a commit may be on all but a2. Nothing that is left has it, so `force-recover` must ask for `--accept-loss`.
  To avoid that, every commit would need all four voters, and any restart would stop the shard. The guarantees now say so.
- **A machine whose nodes name two racks** keeps its voters for the moment that it takes to move them, and for good if the other machines are all in one rack. It counts as a rack of its own meanwhile, which is safe in the second case unless several machines are in doubt. To hold commits would also hold the join that corrects the rack. [Copies are safe](bugs/one-machine-passes-for-two-racks.md) in any farm.

## Checks that changed

| Was | Is |
|---|---|
| `a_rack_without_disk_space_stops_no_write`, `writes_go_on_in_the_last_rack_that_has_room_*` | Writes must fail there, and name the rack. |
| The store's three tests of repair beside a rack that keeps nothing | Their object is stored before that rack is in service. Repair is checked as before. |
| The ledger's test that one machine is enough while only it is up | It is never enough, until an operator takes the other out. |
| The store's simulation, with a second rack that can keep nothing | A quarter of those layouts must confirm nothing. In the rest, the same nodes are in the first rack. |

Four scripts could not set up their cases, and were adapted:

| Script | Change |
|---|---|
| `status-says-nothing-is-lost-with-the-only-rack-that-has-disks` | `plan` refuses it, so the disks are taken away by hand. It holds if the put is refused and `status` says why. |
| `diskless-rack-stops-all-repair` | The second rack is named after the pin. |
| `drained-nodes-result-is-lost-with-one-rack` | It does without `cluster wait`. |
| `one-failed-disk-stops-every-write` | Its verdict is reversed by the rule. The put must be refused, and must succeed once that rack is drained. |
