# `revoke` took starved nodes for paused ones, and their shard then served the revoked user

**Found** independently, in review of [the fix](k24-revoked-credentials-served.md) that caused it.

**How it showed.** Shard 1's nodes ran for a few milliseconds every 6 s. `revoke` succeeded, and with shard 0 away the user then read several jobs' results.

**Cause.** The command took 8 s of silence for 8 s of standing still, after which a node doubts its list. But a node can look at its clock, and yet never finish a handshake.

**Fix.** That part is undone: silence shows nothing. So `revoke` again fails while a shard is paused. A node that wakes still doubts its list.

**Test.** `a_revoke_is_not_confirmed_for_a_silent_shard_which_on_waking_serves_no_user_by_itself` in `crates/cli/tests/cluster/strangers/doubts.rs`. Before, it required that same `revoke` to succeed, and passed.
The script holds, since the command is refused.
