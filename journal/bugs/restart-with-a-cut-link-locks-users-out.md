# After a restart, one cut link between two leaders locked every user out

**Found** independently, at 59c2720.

**How it showed.** A node that restarted while cut from shard 0's leader came to lead another shard, and refused every user. Status said healthy.

**Cause.** It let users in only once its session with shard 0 had brought the revocations, and sessions take no detour.

**Fix.** A node that has had a lease from another shard for a second, and no list, asks shard 0 for it with a call. That goes round the link, or through a relay in a large cluster.

**Test.** `a_node_with_no_session_with_shard_zero_asks_it_for_the_list_and_lets_users_in` in `crates/node/src/process/revocations.rs`, seen to fail with the fix switched off. The script holds, and so does its control.
