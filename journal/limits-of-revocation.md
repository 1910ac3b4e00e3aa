# What revocation cannot do

**The problem.** Several known limits let access outlive its end. Each was held against what Kiln promises. None of the options below was built.

## Limits that no rule removes

In each, a process has the same disk and the same messages in two cases, and should act differently in them.

| Limit | The case that looks the same | What refusing both would cost |
|---|---|---|
| A node that starts alone on an old disk takes a revoked node's Raft calls. | Nobody was revoked, and two of three replicas are back after a power cut. | No shard could restart without all its replicas, or a person. A signed and dated list would need the authority's key online, or a node's, which the revoked node has too. |
| `revoke` fails while a shard has no quorum and one of its nodes is silent. | That shard is serving, behind a cut link. | To succeed would be false. To make it true, every shard would have to stop whenever shard 0 is away. |
| A restored shard 0 gives a pool's token back its joins. | The farm had a power cut at the moment of the backup. | An autoscaler would need a new token after each power cut. Invitations [do pay that](bugs/k24-used-token-works-again.md). |
| A token and an old copy of shard 0's disk make a credential. | The real join, which has just those two things. | The authority's key would have to be online for each join. Revoking the node or the pool ends such credentials too. |

One limit of this kind could be removed: [clients now hear of revoked nodes](bugs/clients-trust-revoked-nodes.md).

A pool's token also dies with its contacts. It is a fixed text, and nothing answers at its addresses, so only DNS or a person can give it others. `join --set contacts=...` now does.
`drain` could refuse to let a live token's last contact go. That would only move the same manual step earlier, and `drain` already names it.

## Limits that break no promise

| Limit | Why not |
|---|---|
| A node can pose as a leader or return wrong results, and a dialler accepts any node. | Nodes are trusted. A node still cannot call in another's name. |
| Native commands share locks on devices and a count of signals, and can time each other's reads. | These are side channels. None reaches a file, a process or the network. |
| A user can confirm a guess at another's file or task. | Storing by content implies it, and it gives them no handle that they could not compute. |
| The `wasi` call relies on Wasmtime keeping no copies. | That holds for the version in use. |
| An operator can push entries out of the audit log, which omits reads and refusals. | Only ordinary users are promised not to, and drops are counted. |
| A flaw in Wasmtime or the kernel gives a node's key. Nothing is encrypted at rest. The authority cannot be replaced. | Each is stated as not defended. |
