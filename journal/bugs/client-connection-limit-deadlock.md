# Past a user's limit on connections, commands blocked each other and reported no quorum

**Found** independently, at bdb6977.

**How it showed.** With a limit of 16, most of 30 commands failed after 45 s on a healthy cluster.

**Cause.** Each kept the connections that it had while it waited for others. The refusal was then reported as a lack of a leader.

**Fix.** A process that is refused for this reason closes its idle connections, and so holds none while it waits. If it is still refused
when its time is up, the error is `too_many_connections`, which names the setting. Replicas that turn the client away are not counted as
down.

**Test.** `processes_that_each_hold_the_connection_that_the_other_needs_both_go_on` in `crates/net/tests/net.rs`, which fails without the
fix. The script holds: all 30 succeed.
