# `kiln cluster renew FILE` replaced a symlink, and left the credential that it led to

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** The command succeeded, and whoever used the real file would still have met its expiry.

**Cause.** The new file was renamed onto the path as it was given.

**Fix.** The path is resolved first.

**Test.** `a_credential_is_renewed_through_a_symlink` in `crates/cli/tests/cluster/strangers/doubts.rs`. It failed without the fix.
