# An `add-user` beside a `revoke` made a credential that could never be revoked

**Found** independently, at bdb6977.

**How it showed.** Every later `revoke` said that the name was revoked, and the credential went on working.

**Cause.** `enrol` committed, and then read the generation in a second call. A revocation in between left the name revoked, so later ones were taken
for repeats, while the credential had the generation after it. The role was also checked only before the commit.

**Fix.** A generation is given out only if the name is enrolled in that role in the same state that it is read from. Otherwise `enrol` begins again. A
used token no longer commits anything.

**Test.** `a_credential_that_is_added_beside_a_revoke_is_ended_by_the_next` and `a_name_that_is_added_in_two_roles_at_once_gets_only_one` in
`crates/cli/tests/cluster/strangers/revoking.rs`. They failed without the fix. The script holds, with its trigger and without.
