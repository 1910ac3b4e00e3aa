# A shard that was away during a revocation served the revoked user or operator while shard 0 was down

**Found** independently, at bdb6977.

**How it showed.** In `k24-revoked-operator-let-in` and `k24-revoked-user-served-when-cut-off`, the revoked credential read jobs' results after `revoke` had succeeded.

**Cause.** Only shard 0 had the list, and `revoke` was confirmed as soon as it did.

**Fix.** A shard that wakes with shard 0 away cannot tell whether anyone was revoked meanwhile. So either it stops serving, or `revoke` waits for it. Shards must
work without shard 0, so `revoke` waits: it copies the revocation to every shard's log, and succeeds only then. A replica applies it to its node before it can lead,
and every shard sends its list to every node. A node with no lease from any shard refuses people's reads of its objects.

It costs availability twice. While any shard has no quorum, `revoke` and `remove` fail, though the other shards enforce the revocation; it must be run again. And a `get` that is
under way stalls on a node that has had no lease from any shard for 8 s. Submits, joins and running jobs need shard 0 no more than before. The wire and disk formats change.

**Test.** `a_shard_keeps_a_revoked_operator_out_with_no_help_from_shard_zero`, `a_revocation_is_not_confirmed_while_a_shard_lacks_it` and
`a_node_that_hears_from_no_shard_lets_nobody_read_its_objects` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. Both scripts had to be ported, since their `revoke` now fails.
The ports show the bug on the old build, and hold with their controls on the new.

**Still open.** A node that has reached no shard since the revocation serves objects for the rest of its lease, and takes a revoked operator's or node's other calls, such as
`force-recover`. Refusing all operators there would leave nobody to bring the shards back. `a_node_that_has_reached_no_shard_keeps_a_revoked_operator_out` shows that, and is expected to fail.
