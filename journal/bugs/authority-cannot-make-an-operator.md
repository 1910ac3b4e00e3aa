# Once the last operator's credential was revoked or lost, the authority's key could not make another

**Found** independently, at d3f51a3.

**How it showed.** After `operator` was revoked, `add-user root --operator` in the folder with `authority.pem` failed with `revoked`.

**Cause.** `add-user` enrols the name first, which needs an operator's credential.

**Fix.** If the folder's own credential is revoked or missing, and no other is named, `add-user` signs one for that call, in a generation that no revocation reaches. It is never saved.
That gives the key's holder no new power, and the enrolment is in the audit log.

**Test.** `the_authoritys_key_makes_an_operator_when_the_folders_own_is_revoked_or_lost` in `crates/cli/tests/cluster/strangers/revoking.rs`. It fails without the fix. The script now says HELD.
