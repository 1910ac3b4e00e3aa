# A farm of two that has gained a third node cannot go back to two

**Found** independently. [A fix](farm-begun-on-two-keeps-two-replicas.md) caused it, and is kept, since without it one disk loses everything.

**How it showed.** `drain` and `remove` of the third node were refused.

**Cause.** A third replica is never given up, as in any farm of three.

**Still open.** No fix has been tried.
[Its script](../../testing/known-bugs/other/farm-of-two-cannot-give-back-a-third-node) shows it.
