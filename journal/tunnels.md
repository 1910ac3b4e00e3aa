# Sessions through another node

## The problem

A shard's jobs [waited for a node](bugs/node-cut-from-a-leader-gets-no-work.md) that was cut only from that shard's leader, if no other suited them. Calls could go round such a link, and a session could not.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The leader hands over to a replica that the node reaches | One worker's cable would make the whole farm reconnect, and two such workers could pass the shard back and forth. |
| Another node passes the session's messages on, and vouches for their sender | Any node could then finish any other's attempts. |
| **Another node passes on bytes, and the two ends do TLS inside** | Chosen. The leader needs no change, and checks the name and revocations as ever. |

A node carries tunnels only for nodes, only to a leader that it knows, and at most 128.

## When to use one

A node that is cut from a leader is often cut from much else. So it reports its tunnel as a failed check, and gets only the tasks that no other node could run. `kiln status` then names the fault too.

A new leader of thousands drops connections while it is busy, and that must not send them all through tunnels into quarantine. So a node first waits for a lease and twelve of its searches, which is 9 s in a small farm and about a minute
in one of 10,000. A tunnel must then open twice in a row where the direct link did not. While it uses one, it sends the leader a [canary](half-working.md) each second, and reconnects once one passes.

## Measured

On six network namespaces, a node was cut from both shards' leaders with nftables. A job that only it could run ended 18 s after the cut. It was out of quarantine 0.5 s after the links returned.
Large farms were not tried.
