# A node whose link to a leader lost only large packets kept its task for ever

**Found** independently, at caaf656.

**How it showed.** With packets of over 1,400 bytes dropped, a job whose task returned 3 KB never ended, though another node was idle. `status` said healthy.

**Cause.** The leader closed the session as stuck, but a hello is small. So the node came straight back with its attempts, and the same frame stuck again.

**Fix.** A node whose session sticks twice within 30 s is quarantined for a minute, and its attempts move if another node can run them. So such a task is about 20 s late.
The cost is that a node with a very slow link loses the work that it had begun.

**Test.** `a_node_whose_sessions_keep_sticking_loses_its_attempts_and_is_quarantined_for_a_while` in `crates/shard/tests/shard/sessions.rs`, which was seen to fail with the fix switched off. The finder's script holds, and so does its control.
