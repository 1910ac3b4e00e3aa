# A transient node's task runs without end

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** One rack had ten nodes on one machine, and one on another. A task on a transient node ran 350 times in 15 s, and was never accepted.

**Cause.** All eight of its partners were on one machine, so both copies were. The ledger refused each such receipt.

**Fix.** [Partners](../keepers.md) are now on two machines whenever the keepers are. The first `PartnerRing` kept this bug, since it added only nodes that were near the writer, and its test had too few nodes to fill a list.

**Test.** `a_transient_nodes_partners_are_on_two_machines_though_one_has_most_nodes`.
