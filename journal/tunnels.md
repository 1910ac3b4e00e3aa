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

## Checked independently

Seven nodes ran in network namespaces, at a load of 105 to 130, and one was cut from the leader. Each case ran once. Times are from the node's trace, and nothing started after the command returned.

| | Returned in | The last guest stopped |
|---|---|---|
| A cancel through the tunnel | 0.09 s | Before that |
| The same, with the middle node paused | 2.3 s | 5.7 s later |
| With it killed | 2.4 s | 5.2 s later |
| With it revoked | 2.4 s | 6.0 s later |
| A revoke of the node that is cut | 0.08 s | 7.8 s later |

So the promise holds, with the node counted as out of reach. The death of the middle node restarted the cut node's other tasks, since a second tunnel takes longer to open than a leader waits.
