# After the documented recovery from a lost operator's credential, `renew` and `force-recover` failed

**Found** independently, at caaf656.

**How it showed.** `renew` could not read `operator.pem`. `force-recover` said to run it in the folder where it was running.

**Cause.** Both took the folder's own credential for the only one that its operator could have.

**Fix.** If the folder has no credential of its own, the one that is named stands in for it: it is renewed, and endorsed with the authority's key.

**Test.** `an_operator_who_replaces_the_folders_own_renews_and_is_endorsed` in `crates/cli/tests/cluster/strangers/revoking.rs`. It was seen to fail without the fix. The script and its control hold.
