# A farm of two that has gained a third node cannot go back to two

**Found** independently. [A fix](farm-begun-on-two-keeps-two-replicas.md) caused it, and is kept, since without it one disk loses everything.

**How it showed.** `drain` and `remove` of the third node were refused.

**Cause.** A third replica is never given up, as in any farm of three.

**Closed** by [a new design](../membership.md). A shard remembers the size that it began with. See `a_shard_that_began_on_two_nodes_gives_any_of_three_back`. Its script is in `testing/known-bugs/fixed/` at a632d0b4.
