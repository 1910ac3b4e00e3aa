# One cut link stopped submits, once the contacts that the nodes began with had been retired

**Found** independently, at 59c2720.

**How it showed.** 9 of 12 jobs failed with `no_quorum`, though two nodes reached everyone.

**Cause.** A way round was sought only through the contacts and the leaders.

**Fix.** It is also sought through the node's *acquaintances*: its partners and its fellow replicas.

**Test.** `a_node_whose_contacts_have_gone_finds_a_leader_and_a_detour_through_other_nodes` in `crates/protocol/src/detour.rs`, seen to fail with the fix switched off. The script holds, and so does its control.
