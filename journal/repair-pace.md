# Repair is paced by each node's link

**Problem.** After a tenth of 1,020 nodes was lost, repair ran at [7% of the links' speed](final-at-scale.md). A shard made eight copies at a time, however many nodes it had, and all of an upload is in one shard.

**The limit** is the link of the busiest node that takes part. Packs that share two holders get the same third, [so that few groups of nodes can lose data](racks.md), and that node receives about four times the mean.

## The rule

A leader gives each pack to the holder that has been given least, and lets each node send two large packs at a time and receive two (`store/leading/pacing.rs`). Small packs go 32 at a time, which replaces a separate limit for drains.
Two flows fill an idle link, and take little of a busy one. Each shard counts by itself.

## Measured

80 nodes in five racks lost one rack, with links of 20 Mbit/s (the command is in `bench/lose-rack.sh`). Each row is one run on a busy machine, with 470 to 650 MB to copy.

| | Shards | MB/s | Sent, for each byte copied | The busiest receiver's link in use | All links |
|---|---|---|---|---|---|
| ab9847f9 | 1 | 11.9 | 1.01 | 54% | 7% |
| **Paced by link** | 1 | **37.5** | 1.00 | 82% | 23% |
| ab9847f9 | 8 | 30.5, 27.7 | 1.17 in the second | 63% | 17% |
| Paced by link, first try (7e1616b1) | 8 | 10.3, 19.9 | 1.61 in the second | 59% | 12% |
| **Paced by link** | 8 | **36.3** | 1.01 | 86% | 23% |

**The first try was slower than no change.** Each copy had 3 MB on its way, so replies were late, and readers asked a second holder too. A copy now has 1 MB on its way, and keeps to its holder for 8 s unless that is down.
Those two changes were not measured apart.

**Half of all links is missed.** The busiest link is nearly full, so only spreading the new copies more evenly would gain, and that makes more groups.
**Not measured:** a large farm, fast links, and what repair costs a build meanwhile. A leader also ranks every node for each pack, which allows a few thousand packs a second on 1,000 nodes (reasoned).
