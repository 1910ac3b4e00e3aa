# A node that nobody could dial passed `wait`, and its copies counted for ever

**Found** independently, at bdb6977.

**How it showed.** Five nodes came back with a stale `advertise`. `wait` passed each, nothing was repaired, and 9 to 12 of 50 pinned objects
could not be read.

**Cause.** A node was up because of the sessions that it opened. Nothing called it back.

**Fix.** `wait` and `drain` count a node only if that very process answers at its address, and `status` names any of up to 100 nodes that
does not. Shard 0's leader also dials 32 nodes every two seconds, new ones first, and a sound one at most every ten. After three failures in
a row the node's copies do not count, so they are repaired, and it is nobody's partner. Each call costs a TLS handshake, which was not
measured. `status` is also degraded, and no longer healthy, if it cannot count the packs in two seconds, which a farm with millions of them
may often see.

That was later [made more careful](revops-leader-cannot-dial-puts-on-one-machine.md).

**Test.** `a_node_that_cannot_be_dialled_does_not_pass_and_its_packs_are_copied` in `crates/cli/tests/cluster/safety.rs`. It failed without
the fix. The script and its control now hold.
