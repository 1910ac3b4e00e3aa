# One machine led two shards for good, while another led none

**Found** by a busy run on 6,000 nodes.

**How it showed.** Jobs of those two shards took about twice as long as the others'.

**Cause.** The plan did not balance leaders, and afterwards only single moves that improved the balance were made.

**Fix.** [Both follow chains of moves](../leaders-by-trial.md#spreading).

**Tests.** `eight_machines_each_lead_one_of_eight_shards` in `crates/cli/src/cluster/layout.rs`, and `eight_shards_spread_over_eight_machines_by_two_moves_and_again_after_each_loss` in `testing/sim/src/leaders.rs`.
