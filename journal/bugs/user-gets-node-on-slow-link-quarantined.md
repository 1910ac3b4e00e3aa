# One user's large arguments can get a node on a very slow link quarantined, and others' tasks moved

**Found** independently. [A fix](node-that-loses-large-packets-keeps-its-task.md) caused it, and is kept, since without it a job never ends.

**How it showed.** On a link of 1 Mbit/s, another user's running tasks started again elsewhere. At 4 Mbit/s they did not.

**Cause.** A session's progress is counted in whole frames of 256 KiB or more, so one whose bytes still move is taken for stuck.

**Fix.** Progress is [counted in bytes](../half-working.md#sessions).

**Test.** `large_messages_on_a_slow_link_get_no_node_quarantined` in `crates/shard/tests/shard/congestion.rs`.
