# Making and restarting a cluster

**Problem.** `kiln cluster up` must start 1,000 processes within a minute, run beside other clusters
on the same machine, and be safe to run again after any node was killed or had its folder emptied.

| Question | Options | Chosen, and why |
|---|---|---|
| Is a node running? | Its recorded pid; a call to its port; a lock | A lock beside its configuration, whose holder the kernel names. A pid can be a zombie's or reused, and a paused node answers no call. |
| Which ports? | Ask the kernel; probe 127.0.0.1; a list shared by all clusters | Ports below the ephemeral range, on a random loopback address for each cluster. Nothing holds a port while its node is down, so probing alone lets another cluster take it. |
| Who founds a shard? | A node that finds its disk empty; the command, once | The command. An emptied founder cannot tell that it is not new. `founded` is fsynced into `cluster.json` before any client may connect, so an interrupted founding can be repeated and a finished one never is. |
| When is it ready? | Ports are open; every node has its sessions; also, every replica can vote | The last. A restarted replica must hear from all the others before it votes, so a script that killed the next node any sooner could stall the shard. |

The options were weighed, not measured.

## Measured

`kiln cluster up --nodes 1000 --slots 6`, which makes 4 shards. One run of a development build, on a
32-core machine with a load of about 65 from other work.

| | |
|---|---|
| First `up`, keys included | 3.5 s |
| `up` with nothing down; `status`; `down` | 0.13 s; 0.05 s; 0.5 s |
| Resident memory of a node, median and most | 16 MB (2.2 MB of it anonymous) and 58 MB |
| Threads of a node, median and most | 3 and 5 |
| Idle processor use of all the nodes | 3.2 cores, against a target of 2 |

The binary uses mimalloc, because of the page faults in `transport.md`. The two allocators were not
compared in a node.

## What the tests against real processes found

A parent that polls its child in a loop, and never waits, kept the only slot for ever. The worker
now turns one such poll into a 25 ms wait for each 250 ms of slot time.
