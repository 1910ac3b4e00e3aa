# `revoke` did nothing after a forced recovery

**Found** by independent testing of forced recoveries, at f5ca8c1d.

**How it showed.** A user was revoked and added again in commits that `--accept-loss` gave up. A later `revoke` said that she was revoked, and her credential went on working.

**Cause.** Generations were counted in ones, so the registry's next was the one that her credential already had.

**Fix.** A revocation [goes at least as far as the clock](../revoked-stays-revoked.md), and a forcing takes in the revocations that it would lose.

**Test.** `a_revocation_ends_a_credential_whose_record_was_lost` in `crates/shard/src/registry.rs`, and `a_forced_recovery_keeps_the_revocations_that_it_loses_and_later_ones_work` in `crates/cli/tests/cluster/team/revoked.rs`.
