# A `force-recover` with the node's own credential never reached the audit log

**Found** independently, in review of [the fix](k24-revoked-credentials-served.md) that caused it.

**How it showed.** The command said that the shard had no leader yet, although it had.

**Cause.** It reported with the node's credential, which may not write to that log, and gave one reason for every failure.

**Fix.** It reports with the folder's own credential, and gives the real reason if that fails. A node that refuses no longer keeps the other named nodes from being recovered.

**Test.** `a_node_that_has_lost_every_shard_is_recovered_with_its_own_credential_and_that_is_audited` in `crates/cli/tests/cluster/strangers/doubts.rs`. It was seen to fail with the fix switched off. The script holds, and so does its control.
