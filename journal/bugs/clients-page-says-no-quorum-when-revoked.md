# A revoked user's page said that a healthy cluster had no quorum

**Found** independently, at bdb6977.

**How it showed.** The banner said that no replica was in reach, and `/api/pins` hung.

**Cause.** The survey of replicas took a refusal of the credential for silence, and the store retried it.

**Fix.** `Outage::find` reports nothing if the client was turned away. The store's calls fail at once with the refusal. `/metrics` still
gives `kiln_up 0`, since that server can see nothing.

**Test.** `a_revoked_users_page_reports_no_outage` in `crates/cli/tests/cluster/links.rs`, which fails without the fix. The script holds.
