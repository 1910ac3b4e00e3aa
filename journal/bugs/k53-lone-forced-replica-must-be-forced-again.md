# A shard that was forced down to one replica must be forced again if it restarts before it grows

**Found** by [the model of changes](../modelling-changes.md), as the cost of one of its rules.

**How it showed.** The replica says that it has nobody to ask.

**Cause.** The shard may have grown since, and this be the replica's old disk. Both histories leave the same bytes on every node that it can reach.

**Open.** To let it restart loses commits in the model (`Rule::LoneWait`). `a_shard_that_was_forced_down_to_one` is expected to fail.
