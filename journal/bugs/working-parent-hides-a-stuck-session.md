# While a parent computes on a node, large orders that do not reach it are not noticed

**Found** independently, at 6585aff. [A fix](busy-farm-never-notices-a-stuck-session.md) left it.

**How it showed.** With the leader's large packets dropped, ten instant jobs had not ended after 55 s, and `status` said healthy.

**Cause.** Orders have no clock of their own, and a node with a parent sends a small frame at every renewal.

**Still open.** No fix has been tried. Orders could be timed by themselves too, which would close more sessions on slow links.
`a_nodes_own_frames_do_not_hide_*` in `crates/shard/tests/shard/sessions.rs` is expected to fail.
