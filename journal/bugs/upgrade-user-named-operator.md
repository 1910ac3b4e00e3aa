# `add-user operator` made an ordinary user who owned the first operator's jobs

**Found** independently, at bdb6977.

**How it showed.** That user could cancel the operator's jobs, and had no storage quota.

**Cause.** The first operator was not in the registry, so no role was known for the name.

**Fix.** The registry begins with the first operator enrolled. The name is refused to a user even after it has been revoked, since it has no quota.

**Test.** `no_user_can_take_the_first_operators_name` in `crates/cli/tests/cluster/strangers/revoking.rs`. It failed without the fix. The script
holds, with its trigger and without.
