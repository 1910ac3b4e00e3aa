# One cut link between two leaders failed jobs with `no_quorum`

**Found** independently, at bdb6977.

**How it showed.** Every shard had its quorum, and half of the submits failed after a minute.

**Cause.** A node needs every shard's catalog, and called each leader only directly. Nothing about that link moves a leadership.

**Fix.** A node whose link to a leader fails, or stalls for half a second, finds a contact that reaches it, and sends its control calls that
way too (`protocol/detour.rs`, `net/forward.rs`). That covers every such call, from leaders and other nodes alike. The direct call goes on
meanwhile, so a leader that is merely stalled can get a call twice. Sessions are not forwarded: the node still gets no work from that shard.
Nor are clients' calls. It adds the method `net.forward`.

**Test.** `a_node_that_is_cut_from_a_leader_calls_it_by_way_of_another` in `crates/shard/tests/shard/links.rs`, which fails without the fix.
The script holds: all 8 jobs end within 2.5 s.
