# Nothing noticed a node whose `store`, `users` or `canonical_nans` differed from the others'

**Found** independently, at bdb6977.

**How it showed.** The farm was called healthy.

**Cause.** A node's hello did not carry them.

**Fix.** It carries a digest of each. A leader gives a problem to each node that is up with other than the most common value. The node stays in service, so that a setting can
be changed by a rolling restart. The wire format changes.

**Test.** `a_node_whose_settings_differ_from_the_others_is_named` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. The script and its control hold.
