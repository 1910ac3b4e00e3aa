# A restore refused a farm whose node had been invited again

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** A planned node was revoked and invited again under its own name. A later restore said that its credential was revoked.

**Cause.** The restore judged each node by the credential that `plan` had left in the cluster's folder. So did the wait for nodes in `bootstrap`.

**Fix.** Both go by the certificate that the running node shows.

**Test.** `a_restore_goes_by_the_credential_that_a_node_runs_with` in `crates/cli/tests/cluster/team/revoked.rs`.
