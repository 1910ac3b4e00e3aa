# While a parent computes on a node, large orders that do not reach it are not noticed

**Found** independently, at 6585aff. [A fix](busy-farm-never-notices-a-stuck-session.md) left it.

**How it showed.** With the leader's large packets dropped, ten instant jobs had not ended after 55 s, and `status` said healthy.

**Cause.** Orders have no clock of their own, and a node with a parent sends a small frame at every renewal.

**Fix.** Each direction is [timed by itself](../half-working.md#sessions), in bytes, and each node also tests its own link.

**Test.** `a_nodes_own_frames_do_not_hide_*` in `crates/shard/tests/shard/sessions.rs`, which failed without the fix.
