# `cluster plan` replaced the authority's key in a folder that lacked only `cluster.json`

**Found** independently, at 17a8669.

**How it showed.** It exited 0, and the running farm refused all the new credentials.

**Cause.** Only `cluster.json` marked a folder as in use.

**Fix.** `plan` and `up` refuse a folder that has `authority.pem`. They now write that just before `cluster.json`, so that a plan that failed can be made again.

**Test.** `a_plan_never_replaces_the_key_of_a_cluster` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. The script and its control hold.
