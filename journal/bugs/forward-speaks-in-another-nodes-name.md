# A node could send a Raft message in another's name, by having that one forward it

**Found** independently, at 59c2720.

**How it showed.** A plain worker had a replica forward a vote, and a third node recorded it as the replica's.

**Cause.** `net.forward` passed on any bytes, on the forwarder's own connection.

**Fix.** A node forwards only the methods that `protocol/detour.rs` lists, none of which goes by the caller's name. A forward cannot be nested.

**Test.** `a_call_that_speaks_for_its_caller_is_not_forwarded` in `crates/protocol/src/detour.rs`, seen to fail with the fix switched off. The script holds, and so does its control.
