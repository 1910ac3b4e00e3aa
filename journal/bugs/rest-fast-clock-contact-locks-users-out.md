# One contact with a fast clock made a user's commands fail with `expired`

**Found** independently, at bdb6977.

**How it showed.** 17 of 20 commands failed, though the credential was new.

**Cause.** The client took the first contact's word for it.

**Fix.** Unless its own clock agrees, the client asks the other contacts, and fails only if none accepts it. A *leader* whose clock is far ahead still refuses the user, as docs/security.md says.

**Test.** `one_contact_that_calls_a_valid_credential_expired_does_not_decide` in `crates/client/src/client.rs`. Seen to fail with the fix switched off. The script and its control hold.
