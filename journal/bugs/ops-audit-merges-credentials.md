# Credentials that were issued in one name within a minute shared one audit record

**Found** independently, at bdb6977.

**How it showed.** Three working credentials left one record.

**Cause.** Any equal event within a minute was taken for a retry.

**Fix.** An event carries the id of its request wherever a second request does more than a retry: new credentials, invitations, renewals, forced recoveries and reruns. An operator's
deletion of an unreadable job is now recorded too, with the owner `(unknown)`; that has no test. The wire and disk formats change.

**Test.** `each_credential_and_each_renewal_has_an_audit_record_of_its_own` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. The script and its control hold.
