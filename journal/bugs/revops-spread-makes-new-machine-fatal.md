# Spreading replicas gave an added machine half of each shard, so that losing it stopped the farm

**Found** independently, in the fix for [replicas that share a machine](operator-replicas-share-a-machine.md).

**How it showed.** Four replicas on one machine became two and two once a second machine joined. Either machine was then fatal.

**Cause.** A replica moved whenever another machine had fewer, whether or not the shard would then outlive more.

**Fix.** A move never gives a machine half of the replicas. It is made only if it takes its own machine below half, or if there are enough
machines for all to be. A lost replica's replacement also avoids giving a further machine half.

**Test.** `replicas_do_not_move_to_a_second_machine_where_that_would_not_help` in `crates/consensus/tests/group/replacing.rs`. It failed without
the fix. The script and its control now hold.
