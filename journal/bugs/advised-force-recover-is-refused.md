# On five or six machines, each `force-recover` command that `status` advised was refused

**Found** independently.

**How it showed.** Two shards had lost two of four each, and shared one survivor. The command for either failed, saying that the other's nodes must all be named.

**Cause.** The advice has a command for each shard, but the command took in every shard of the nodes that it named, and refused all if one was incomplete.

**Fix.** It leaves such a shard alone, with a warning, and fails only if no other is left to recover.

**Test.** `shards_that_share_a_survivor_can_be_forced_one_by_one` in `crates/cli/tests/cluster/quorum.rs`. It was not run without the fix. The script, which failed, and its control hold.
