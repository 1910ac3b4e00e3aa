# A node that missed the replacement of the first machines never found the farm again

**Found** independently, at 59c2720.

**How it showed.** The contacts were DNS names, and had been pointed at new nodes. The worker stayed down until it was restarted.

**Cause.** Names were resolved once, and a search asked only those addresses and the last leaders.

**Fix.** After a search that nobody answered, the next also asks an [acquaintance](cut-link-stops-submits-once-contacts-are-replaced.md). A node with no lease resolves its contacts again every 5 s,
and counts them among those. A command that runs for long, such as `kiln web`, reads its `cluster.json` again every 30 s. The file of saved contacts is now replaced all at once.

**Test.** `a_node_whose_contacts_have_gone_finds_a_leader_and_a_detour_through_other_nodes` in `crates/protocol/src/detour.rs`, seen to fail with the fix switched off. The script holds, and so does its control.
No test covers the second look at DNS, in a node or a command.
