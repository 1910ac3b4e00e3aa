# A node behind a forwarder waited two seconds for itself at each start

**Found** by the scenario `a_crash_looping_node_fails_no_task`: a node that was killed every 1.5 s never joined, so it was never quarantined.

**Cause.** To find a running original, a node [dials its own advertised address](../membership.md#moving) before it starts. A forwarder accepts that connection, and holds it until the node listens.

**Fix.** The node binds its port first, and stops waiting as soon as any connection reaches it. A stray connection can so end a copy's first check; the one that it repeats every 5 s then stops it.

**Test.** That scenario, unchanged.
