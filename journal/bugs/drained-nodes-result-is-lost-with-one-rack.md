# A draining node's result is joined with every copy in one rack

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** A task ended on a draining node, whose neighbour on the same machine was the only other node of its rack. Both copies went to the other rack, and were lost with it.

**Cause.** A write takes the racks that it needs from the writer and its partners. Nodes of the writer's own machine were never partners, unless it was transient. A draining, stopping or diskless writer keeps no copy either.

**Fix.** `PartnerRing` gives every node [partners that are far enough apart without it](../keepers.md). A node that has not been told of any partners takes the farm to have two racks.

**Test.** `in_any_farm_of_five_a_nodes_partners_are_as_far_apart_as_all_the_other_keepers`, and the simulation's mixed layouts.
