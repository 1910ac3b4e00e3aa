# One stale contact made every command fail with `untrusted`

**Found** independently, at bdb6977.

**How it showed.** A retired contact's address was used by another farm's node, and the contacts that were up came later in the list.

**Cause.** The client asked only the first three contacts, and took one refusal for the cluster's verdict.

**Fix.** After a refusal of trust or of the version it asks the rest too.

**Test.** `a_contact_that_is_now_another_clusters_locks_nobody_out` in `crates/cli/tests/cluster/addresses.rs`. It failed without the fix.
The script and its control now hold.

What was left of it [has been fixed since](rest-fast-clock-contact-locks-users-out.md).
