# Sixteen users can take all of a node's connections for users

**Found** in the limits that [security.md](../../docs/security.md#what-is-not-defended) lists.

**How it showed.** [The script](../../testing/known-bugs/other/k64-sixteen-users-take-all-connections) has sixteen users open 512 idle connections each, which is their default limit. A seventeenth user's `kiln jobs` then fails with `too_many_connections`.
Beside fifteen, it succeeds. The error advises raising `limits.user_connections`, which would let fewer users do the same.

**Cause.** `acquire_permits` in `net/tls/listener.rs` gives all users one semaphore of 8,192, and never takes a permit back.
`Crowd` closes idle connections for a newcomer, but only when descriptors are short.

## Still open

The proposed fix was not built. When the semaphore is empty, admit a user who has fewer than an equal share, and close a connection of the user who has most, an idle one first.
Clients already try again after `TooManyConnections`, so no message changes. A larger semaphore would only raise the number of users that it takes.

Four users can also slow the others' calls. `net/allowance.rs` charges every call to one bucket of four times a user's rate, in order of arrival, so a quiet user waits behind the others' debt.
The proposed fix is to divide that rate among the active users. `a_few_users_who_flood_a_node_with_calls_delay_no_quiet_user` shows it with five users on a simulated clock, and is expected to fail.
