# Past 16,384 live jobs, a client's submits and cancels waited behind its joins

**Found** by reading, before bdb6977.

**How it showed.** It was read from the code, and noted among the replay's limits.

**Cause.** A connection carries 16,384 calls, and a leader holds each join for 5 s.

**Fix.** A client has 12,288 joins under way at most, and the rest take turns. A node now has room for 21,845 of a user's calls, over all their processes, up from 16,384.
Past 12,288, a result can be noticed a poll or two late.

**Test.** `joins_of_all_a_users_jobs_leave_room_for_a_cancel` in `crates/client/tests/waiting.rs`, which fails without the fix.
