# A mistaken `revoke` failed, was recorded, and succeeded when it was repeated

**Found** independently, at bdb6977.

**How it showed.** `kiln cluster revoke d` without `--node` said "d is revoked" the second time, while node d stayed in service.

**Cause.** Shard 0 does not know planned nodes that have never joined, so it committed every revocation. That entry then made the name known.

**Fix.** `Revoke` says whether the name must be known, and if it is not, nothing is committed or audited. A planned node that has never joined can now
be revoked only from a folder that lists it. The wire format changed.

**Test.** `a_revoke_that_fails_records_nothing_and_fails_again` in `crates/cli/tests/cluster/strangers/revoking.rs`. It failed without the fix. The
script holds, with its trigger and without.
