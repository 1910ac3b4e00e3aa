# A farm that was planned on two machines kept two replicas however far it grew, so one lost disk ended it

**Found** independently, at caaf656.

**How it showed.** With five machines up, one was wiped. No job could be joined again, and `force-recover` refused. `plan` also gave three replicas for life when it was asked for four on three nodes.

**Cause.** A replica was added only to a shard of exactly three. `plan` silently gave no more replicas than nodes.

**Fix.** A shard of two gets a third replica in the same way as a fourth, on another machine if there is one. `--replicas` of four or more is refused if there are fewer nodes.
A farm that still has only two nodes cannot outlive either's disk, and `plan` warns against one.

**Test.** `a_shard_that_began_on_two_nodes_*` in `crates/consensus/tests/group/growing.rs`, which was seen to fail without the fix, and `more_replicas_than_nodes_are_refused` in
`crates/cli/tests/cluster/belonging.rs`, which was not run without it. The script and its control hold.
