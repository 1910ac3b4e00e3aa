# Racks, and groups of copies

**Problem.** Copies were kept on different machines, and Kiln knew of nothing larger. The manual said to give a rack's name as `machine`, but that also decides who
shares a processor and whose silence speaks for whom. And by arithmetic, losing a random tenth of 1,000 nodes lost part of a 40 GB upload 99% of the time.

## Racks

A node may name its `rack`. A machine that names none is a rack by itself, so there is one rule, and a farm with no racks behaves as before. `Spread` in `types/site.rs` has it:
a machine for each copy, and two racks.

| Option | Why not |
|---|---|
| A rack for each copy | With three racks, the smallest must hold everything. It guards only against two racks at once, which no shard of four outlives. |
| Only prefer another rack | A write that hedges past two slow nodes can end with both copies in one. |
| Have the ledger refuse receipts from one rack | It needs a gate for old entries, and the writer and repair already hold the rule. Promise 1 stays about nodes. |

Replicas use the old rule for machines, with racks in their place. So a farm of three racks has three replicas to a shard, since two of four in one rack would stop it.

## Groups

An upload is lost if all three holders of any pack are. With a tenth gone, each distinct *group* of three adds about 0.1%.

| Layout of 40 GB on 1,000 nodes | Groups | Nodes used | Chance of a loss |
|---|---|---|---|
| 640 pairs of stripes, and a third copy scattered pack by pack, as before | about 15,000 | 1,000 | 99%, by arithmetic |
| One third node for each pair | 640 | 1,000 | 47%, by arithmetic |
| Fixed groups for the whole farm | 333 | 999 | 28%, by arithmetic. Stripes could not overlap. |
| One third and one fourth node for each pair | 640 | 1,000 | 6%, by arithmetic, for a third more bytes |
| **Scatter only the first 256 MiB, and go round 48 pairs** | 136 | 97 | **7%** |

The last figure is from 2,000 random losses on the real layout, in `objects/client/layout.rs`. No layout of three copies does much better over that many nodes: 32 disjoint groups give 3%.
The first 256 MiB are still scattered because [a small hot snapshot](spreading.md) needs more sources than its stripes. That is half of the risk.

**Costs.** Fewer nodes hold a large snapshot, so fewer tasks start beside their data, and the first reads come from 97 links: 0.3 s for 40 GB at 10 Gbit/s, and 3 s at 1.
That has not been measured on separate machines. Stripes move on once they have a sixteenth of an average disk, so small disks get more groups: 1 TB on disks of 100 GiB has seven times as many.
Repair gives packs that share two holders the same third, so it adds one group for each that it mends. Results have two copies, and can be computed again.

## Checked independently

Racks were lost under load on real nodes: five of seven nodes with three racks, the stores of four of five with two, and three of six just after racks had been named by a rolling restart. No call failed, and all 710 reads were right. Two other cases failed, and are fixed:

- **A joined result was lost with one rack.** Its node was draining, so it kept no copy, and all its partners were in the other rack. Partners now have disks in two racks by themselves.
- **A rack with no disk space stopped every write,** if only one other rack was up. Such a rack no longer counts.

With two racks, `kiln status` does not name the shards that would stop without one.

## The last rack with room

This was [later undone](one-rule-for-durability.md), since it lost joined results.

A second rack whose disks were small and *full* stopped every write, while `kiln status` said that all was well.

| Option | |
|---|---|
| Go on failing, and say why | Correct jobs fail beside empty disks. Switching the full rack off would have cured it. |
| Count only machines when copies are checked, and leave racks to writers and repair | A join could then rest on one rack in a healthy farm. |
| Have nodes report that they are full, in the roster | A message to every shard whenever a disk hovers at its limit. |
| **Ask one node, and only when a write meets full disks or copies are found in one rack** | A healthy farm pays for four calls now and then, by repair. |

A full rack now counts like one that is down: new data goes to two machines of the rack that has room, and would be lost with it. `kiln status` says so, and counts those packs as short until repair has moved them apart.
A node that does not answer is taken to have room, so silence never relaxes the rule.

Reading this code showed a worse fault. Repair tried only four nodes for each pack, those of another rack first. Beside a full rack of four or more, a pack that had lost a copy never got another. It now tries only the last rack.

