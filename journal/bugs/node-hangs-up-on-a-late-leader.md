# Nodes hung up on a leader that was only late

**Found** by a study of why a busy farm makes extra attempts.

**How it showed.** On 200 overloaded nodes, sessions were opened again about 1,850 times in a run, and 3,500 to 5,200 times with relays. Each time the pending grants were lost, and so were the attempts that were on their way.

**Cause.** A node took 3 s without a grant or a welcome for a dead connection. With relays, it also probed and then dialled the late leader, and any change of way broke its sessions.

**Fix.** A node pings, and hangs up only if no byte comes. Relays answer probes themselves, and a circuit moves to another relay without breaking. [The decision](../lasting-sessions.md) has the options and the counts.

**Tests.** `a_node_says_hello_once_however_late_its_welcome_and_its_grants_are` in `crates/shard/tests/shard/lateness.rs`, and all of `crates/net/tests/moves.rs`.
