# In a farm of two, a drain that begins while the new node's replica catches up never ends

**Found** independently. [A fix](farm-begun-on-two-keeps-two-replicas.md) caused it, and is kept, since without it one disk loses everything.

**How it showed.** It waited for a replica to move. `kiln status` said that three nodes were needed.

**Cause.** Whether enough nodes stay is judged only at the start, when the shard has two voters.

**Still open.** No fix has been tried. Undrain the node, or add a fourth.
[Its script](../../testing/known-bugs/progress/drain-hangs-while-a-shard-of-two-grows) shows it.
