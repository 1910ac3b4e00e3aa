# `force-recover` hung behind commands that were waiting for the quorum

**Found** independently, at d3f51a3.

**How it showed.** It did and printed nothing for as long as invitations waited, past its own `--timeout`.

**Cause.** Each command locked the cluster's folder while it waited for the network.

**Fix.** `invite`, `add-user` and `force-recover` only read the folder, and no longer lock it. Forced recoveries still wait for each other.

**Test.** `force_recover_does_not_wait_for_a_command_that_has_the_folder` in `crates/cli/tests/cluster/operating.rs`. It was seen to fail without the
fix. The script and its control now hold.
