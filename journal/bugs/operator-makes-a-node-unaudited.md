# An operator could become a node, and the audit log did not show it

**Found** by independent testing of credentials, at de893528.

**How it showed.** An operator without `authority.pem` ran `add-pool` and `join`. The node was given another user's task and input, and `kiln audit` never named it.

**Cause.** Any operator's key could certify a pool, by design. Joins were left out of the audit log, since they would have pushed out the rest.

**Fix.** A pool's chain is accepted only if [the authority made it](../pools-need-the-authority.md). Each join is recorded ahead of its certificate, in a share of the log of its own.

**Test.** `a_pool_needs_the_authoritys_key_and_each_join_is_audited` in `crates/cli/tests/cluster/pools.rs`, `an_operators_own_key_certifies_no_pool` in `crates/net`, and `a_flood_in_one_category_…` in `crates/shard`.

**Cost.** An upgraded node refuses the pools' tokens and nodes of earlier releases, so those must be replaced. An autoscaler cannot replace its own token. The audit log has a new field in format 11.
Until a shard has entered that format, joins count as administration.
