# `cluster renew` listed a node that was down, if another had its address

**Found** independently, at 17a8669.

**How it showed.** It exited 0, and that node's credential was unchanged.

**Cause.** It never compared names.

**Fix.** It does, and fails, naming both.

**Test.** `a_node_is_not_said_to_be_renewed_because_another_has_its_address` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. The script and its control hold.
