# A recomputation waited 2 s at every spawn while the lost result's holders were silent

**Found** independently. [An earlier fix](recomputations-wait-for-each-other.md) caused it.

**How it showed.** Two hundred rounds took 412 s, where they had taken 14.

**Cause.** Each batch of spawns waited for its packs to be put back, which asks their old holders first.

**Fix.** That goes on beside the spawns.

**Test.** `a_recomputation_does_not_wait_for_silent_holders_at_each_spawn` in `crates/cli/tests/cluster/borrowing.rs`. It fails on a build from before the fix. The script now holds.
