# A paused node keeps a cancelled guest until it wakes

**Found** by comparing [the guarantees](../../docs/guarantees.md#4-bounded-cancel) with the limit of 10 s for a node that is out of reach.

**How it showed.** [The script](../../testing/known-bugs/other/k56-paused-node-keeps-a-cancelled-guest) pauses a node with an endless task, cancels that, and continues the node 11 s after the acknowledgement. The guest stops only then.
With no pause, it has stopped by the time that `kiln cancel` returns.

**Cause.** A guest is a thread of its node, and only the node checks its lease. The guest computes nothing during the pause, but keeps its memory.

## Still open

These were weighed, and none was built:

- A watchdog process could kill a node whose leases have all ended, as one kills native commands. This is the proposed fix, if the memory matters. Every pause of over 8 s would then be a crash, after which something must restart the node.
- A process for each guest could be killed alone. That would add a process's start to each task, and two switches to each of its calls.

Neither helps if the whole machine is paused.

Cancels can also miss their 2 s on a starved machine. [That entry](k34-deadlines-on-busy-machines.md) has the cause, and this script does not show it.
