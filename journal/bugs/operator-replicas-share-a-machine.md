# After one slow reboot a shard kept two replicas on one machine, and `wait` said that it may go

**Found** independently, at bdb6977.

**How it showed.** On three machines of two nodes, one was away for 55 s. Its replica moved beside another, stayed there, and the next
machine's restart stopped the shard.

**Cause.** Nothing spread replicas again, and neither `status` nor `wait` looked at machines.

**Fix.** A leader moves a replica off a machine that has several if one with fewer is in service, and [that helps](revops-spread-makes-new-machine-fatal.md). While a machine has half or more of
a shard's replicas, `status` is degraded and `wait` does not return. So on two machines, or with two replicas, `wait` now always fails and
says why. A cluster on one machine is judged by its nodes.

**Test.** `replicas_that_doubled_up_are_spread_again_when_a_machine_returns` in `crates/consensus/tests/group/replacing.rs`, and
`a_machine_with_most_of_a_shards_replicas_may_not_go` in `crates/cli/tests/cluster/safety.rs`. They failed without the fix. The script and
its control now hold.
