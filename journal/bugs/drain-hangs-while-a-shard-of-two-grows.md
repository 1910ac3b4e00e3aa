# In a farm of two, a drain that begins while the new node's replica catches up never ends

**Found** independently. [A fix](farm-begun-on-two-keeps-two-replicas.md) caused it, and is kept, since without it one disk loses everything.

**How it showed.** It waited for a replica to move. `kiln status` said that three nodes were needed.

**Cause.** Whether enough nodes stay is judged only at the start, when the shard has two voters.

**Closed** by [a new design](../membership.md). The shard goes back to two. See `a_shard_that_began_on_two_nodes_gives_any_of_three_back`. Its script is in `testing/known-bugs/fixed/` at a632d0b4.

The script still failed once after that, on a machine at a load of 90, and left no logs. In a second run the replicas moved in 10 s, and the rest was packs on the slow link. The suspect is that the
log filled that link, so the newcomer seemed silent and was dropped at each try. A leader now waits twice as long each time. That cause was not confirmed.
