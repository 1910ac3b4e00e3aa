# Two forcings at once split a shard

**Found** by reading, and then shown with real replicas on simulated time. It was not tried on real processes.

**How it showed.** Two of four replicas were dead. One operator forced `c d`, and another `d c`. Each survivor entered a generation of its own, and both forcings failed.
A third went on with one survivor, and the other stayed a voter of its own generation. No commit was lost. By reading, a later forcing of that stray replica would have warned of no loss.

**Cause.** Of equal logs, the first to answer became the seed. An earlier argument that this is harmless showed only that at most one forcing gets a majority.

**Fix.** Ties go by the replica's id. Both forcings then start at the same seed, which lets only one in.

**Test.** `two_forcings_at_once_leave_one_generation_whichever_node_each_asked_first`.
