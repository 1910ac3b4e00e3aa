# `cluster wait` said ready beside a replica that was far behind on a slow link

**Found** independently, at caaf656.

**How it showed.** The next restart stopped the shard for over a minute.

**Cause.** A replica was judged by its heartbeats, which have a connection of their own, and not by its log.

**Fix.** `wait` also requires each replica to have applied what its leader had a quarter of a second before. It takes that much longer.
`kiln status` still goes by heartbeats, and such a replica [may never catch up](slow-newcomer-keeps-a-dead-replica-from-being-replaced.md).

**Test.** `a_replica_is_behind_until_it_has_what_its_leader_had` in `crates/cli/src/operate/replicas.rs` tests the new rule, but not that `wait` uses it. That needs a slow link, so
only the script shows it, which is in `testing/known-bugs/fixed/` at a632d0b4. It and its control hold.
