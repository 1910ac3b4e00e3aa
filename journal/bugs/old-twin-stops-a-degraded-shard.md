# An old machine that boots while another replica is away stops the shard

**Found** independently. [A fix](copied-node-votes-twice-and-loses-jobs.md) caused it, and is kept, since without it twins lose jobs.

**How it showed.** A shard of three had no quorum until the absent node returned, although the old machine was stopped again after 5 s.

**Cause.** A starting replica claims its id before it knows that it can take part. That displaces the serving one, which must then recover, and needs
the absent node for that.

**Fix.** A replica that starts first asks its peers without giving its address. If their answers give no floor, and a twin is alive at the address that they know, it claims nothing
and waits for that one to stop. Its node does not join the cluster meanwhile, since [that would make the other process exit](replaced-machine-boots-and-shuts-out-the-new.md) once this one is stopped.

**Cost.** A restart takes a third round of probes, which is up to 1 s if a peer that it needs is silent. A node joins only once its replicas have had their answers, or after 3 s.

**Test.** `a_twin_that_starts_while_another_replica_is_away_*` in `crates/consensus/tests/group/bad_disks.rs`, seen to fail without the fix. Only the script, `testing/known-bugs/fixed/old-twin-stops-a-degraded-shard` at a632d0b4, showed the exit. It and its control hold.

**Limits.** A twin that cannot reach the process that serves takes it for dead, as it must, and the shard then stops as it does when one of three restarts with another away.
