# Upgrading a farm while it builds

**Problem.** Each release so far has had a new wire version, and a peer of another version was turned away at the hello. So an upgrade stopped every node and every client at once.
A restart also threw away all that the node was computing: a task of 40 s began again.

## Messages

| Option | Why not, or why |
|---|---|
| Freeze every message, and add only methods and variants | No machinery, but one new field in `Spec` or `NodeInfo` needs a second copy of each message that holds it, and code to choose between them. |
| Send names, as MessagePack or Protocol Buffers do | Every message of every farm pays, for the sake of an hour's upgrade. Wire version 9 could not be reached either. Not measured. |
| Keep the last release's types, with conversions written by hand | About 550 types, most of them private. |
| **Translate by a recorded schema** | Chosen. Stored data is converted so already. Peers of one release pay a comparison for each message. |

The later release does all the work, so that wire version 9, which knows nothing of this, can be the earlier one. It traces today's shape of a message when it is first needed,
compiles a plan from that and the recorded shape, and rewrites postcard as postcard. A message whose shape is unchanged is not rewritten. A test fails if a plan cannot be made.

Recording today's shapes too would have spared the binary its tracers. But between a change and the next recording, translation would have given nonsense and no error.

**A dialler must know what to speak before its hello,** because calls follow that without waiting for an answer. The first design tried the new version, and dialled again when refused.
That needs a mark on the address, and a stale mark leaves two new nodes speaking the old version to each other, in which Raft is refused. It was dropped before it was built.
TLS's protocol negotiation gives the answer with no state and no further round trip: a listener of version 9 picks no protocol.

## Replicas

Replicas of two releases are deaf to each other, so their nodes restart together and the shards pause for one restart.

A new replica could safely follow an old leader, since it applies old entries by the old rules. Replicas could then be restarted singly, with no pause. But it must not ask old ones for votes,
as it could never send them its entries. An old leader knows nothing of that, and would keep handing over to a replica that cannot win. So this was not built.

Leaders being first gives one simple rule: nobody is ever ahead of a leader. A new worker or client refuses an old leader, so nothing that it asks for can be dropped in silence on the way there.

## Letting tasks finish

After a SIGTERM, a node closes its slots, hands back what it has not started, and waits up to `finish_tasks_ms` for attempts that compute. Parents that only wait are not waited for, since a release's root lasts as long as the release.
The default is zero: service files in use kill the node 15 s after the signal, and it would then hand nothing over.

## Checks

`crates/upgrade/recorded/rolling.py` takes eight nodes from 91f6ce3 to this release. Old and new clients put, submit, join, get, and run `kiln ninja` and native commands throughout.
Midway it kills the leader, and an old worker that returns as it was. No command may fail.

## Checked independently

**At first, no old worker could run a job that a new leader had admitted.** Each start named the job's rules, `Format10`. The record of version 9 had been made after that variant was added, so the
translation let it through, and the worker closed its session as malformed. `rolling.py` passed, because the upgraded nodes ran everything. Workers are now told the earliest rules that show a guest the same,
and the script pins tasks and commands to each old worker. Every other field and variant of Kiln's own types in the record was then found, by name, in the source of 91f6ce3.

One later run failed as a new node found its folder locked. The script took a process for ended once its first thread had, and now waits for all of them.

An old client's `invite` also failed, since a new node's configuration listed `finish_tasks_ms` even when that was zero.

**An old client's `kiln exec -o` wrote the [table of hard links](hard-links.md) as a folder,** and the links as copies.

| Option | Why not, or why |
|---|---|
| Leave the table out of what an old client reads | It checks each folder against its hash. |
| A setting in each command's arguments | Exact, but the SDK, `kiln ninja`'s driver and everyone's own clients would have to set it for ever. |
| Mark old clients' jobs | Written first. It misses the jobs that are live at the upgrade. |
| **Mark new clients' jobs, among their platforms** | Chosen. That list already reaches every native command, even through an old worker, and is in its key. Without the mark, a command lists its links as format 9 did. |

In the other direction, a new client refuses a folder with links while an old worker is in service. Keeping its jobs off such workers would be kinder, but needs the scheduler to know of versions.

Seven nodes with two shards were upgraded in three wrong orders while old clients worked: workers first and then replicas singly, and each shard's replicas 20 s before the other's.
Jobs paused, no command failed, and all 171 uploads, results and logs were whole. `kiln status` said only that a shard had no leader, and now says what to do.

**Still open.** Old nodes and clients show the table in what a WebAssembly program has linked, in a new client's images and `kiln ninja` projects, and in whatever of a new client's they fetch.
