# A revoked node changed the catalog by way of a node that had no session

**Found** independently, at 59c2720.

**How it showed.** 20 s after its revocation, a node removed a user's pin, through one whose link to the leader was cut.

**Cause.** Revocations came only on sessions, but a node with none still reached the leader by a detour, and passed others' calls on as its own.

**Fix.** A node with no lease forwards and relays nothing, and takes no `store.pin` or `store.commit`. It also asks one peer a second for its list, or less often in a large cluster.
So the revoked have at most the 8 s of its lease. The cost is that such a node is no use as a detour.

**Test.** `a_node_with_no_lease_passes_no_call_on_to_a_leader` in `crates/cli/tests/cluster/strangers/doubts.rs`, seen to fail with the fix switched off. The asking has no test of its own. The script holds, and so does its control.
