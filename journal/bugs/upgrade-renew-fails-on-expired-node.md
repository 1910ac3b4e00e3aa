# `kiln cluster renew` could not renew a running node that had expired, and nothing warned of it

**Found** independently, at bdb6977.

**How it showed.** `status` said healthy, and `renew` advised having the node renewed.

**Cause.** The renewal went over an ordinary connection, which refuses an expired node.

**Fix.** `renew` alone dials expired nodes. It first renews any expired contacts and replicas, since the shards may have no leader until then; those renewals come before the
audit record. A node reports a problem from 30 days before its expiry.

**Test.** `nodes_say_that_their_credentials_have_expired_and_are_renewed_as_they_run` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. The script and its control hold.
