# Draining, stopping and watching nodes

**Problem.** The only way to take a node out was to kill it. Its tasks each counted a crash, its shards waited for an
election, and its packs were a copy short until repair came round. Retiring more machines than there are copies lost
data, and the roster kept every node for ever.

## Draining

A drain is one flag on a member of each shard's roster, so it outlasts restarts and elections. The parts that already
mend a loss do the rest, each by leaving the node out:

| What moves | Because |
|---|---|
| Tasks | The ledger begins no attempt there, and placement is not told of the node. |
| Packs | The census leaves it out, so its packs are short. Repair copies them, and may read from it. |
| Replicas | The keeper replaces it as it would a lost one. A leader does the others first, and then hands over. |

The other design was for the node to push its own packs out. That would be faster, since repair waits 10 s and makes
only a few copies at once for each shard. It was not built: it is a second mover, and a dead node needs the first anyway.

**When is it safe?** "No pack in the catalog is short" is not enough. A client or a partner with an old roster can
still store a pack there, and a holder reports its packs seconds after it gives a receipt. So the store first closes,
and gives no receipt after that. Then it checks that the catalog lists every pack on its disk. Only a count that is
taken after this is believed.

The command, not the leader, ends the attempts' grace. That keeps a clock out of the ledger. The price is that an
interrupted drain leaves long attempts where they are until it is run again.

**What was missed.** On 200 nodes of one machine holding 200 MiB, draining the first 100 took 22 s (a debug build, at a
load average of 160). They were then killed, and no client could find the cluster: they had been all of its contacts.
Contacts were being replaced only by `remove`, which could not connect either. Now `drain` replaces them and warns,
and a node notes the leaders and its partners once a leader is not among its contacts. The leaders alone were tried
first, and the test failed once in two runs: a node may itself lead every shard.

**A node that returns while it is being removed** was considered by reading, and not tested. `remove` drains, then revokes,
then forgets. If the node's join commits just before the forgetting, the ledger keeps the node and the catalog drops its copies.
It is still draining, so those copies did not count, and all had been replaced. If the join commits just after, in a shard that
has yet to hear of the revocation, the node may be given attempts, which restart when it is cut off. Neither loses data.

## Stopping

SIGTERM needs no new message. The worker offers no slots and releases its attempts, as it does when its queue is too
long. The replicas hand over, and the process exits. Leaders then find it gone, with no attempt to count a crash for.

Attempts get no grace. One that is cut short costs its progress, but a stop that waits for a ten-minute task would be
killed by systemd anyway. `drain` is the way to wait.

`kiln cluster down` now kills. With every node going there is nobody to hand over to, and each would wait 5 s to
find that out.

`kiln cluster wait` cannot wait for the count of short packs to be zero: under load there are always new packs whose
second holder has yet to report. It waits until no pack has been short at every look.

Six restarts in turn of three nodes on loopback, under one client's jobs, with a debug build at a load average of 88:
each stop took 121 to 173 ms, each `wait` 2.6 to 3.2 s, and no job failed. Most of the wait is the 2.5 s for which a
node gathers news of its packs.

A wrong guess: the first try at that started each node as soon as the last process showed as a zombie. Its other
threads still held the lock, so the new one refused to start. `wait` said so, but the script went on and stopped the
next node too, and the shards were down until they came back. A node now waits 2 s for its locks, and the guide's loop
ends when `wait` fails.

## Metrics

A port on each node would be a thousand more listeners, each with its own way to check a credential. Instead a client
asks the leaders and the nodes over the one port that they have. An idle node does nothing more than before. On
the 200 nodes above, `kiln metrics` took 0.23 s and printed 78 kB, which `promtool check metrics` accepts.

## Versions

Postcard writes no names, so a changed type is misread and not refused. `xtask/tests/formats.rs` hashes the source of
every type that is sent or stored. Tracing the types through serde would be exact, but it needs each private type
to be named and exported, and a forgotten one passes unseen. Reading the source errs the other way: a rename
trips it. It [also records](bugs/k9-unversioned-frames.md) openraft's and postcard's versions, and the functions that write frames by hand.

A folder's version is the name of an empty file, so that a flipped bit cannot keep a node from starting.

## Explaining a lost quorum

With one of three nodes dead and another restarted, commands said only to restart the nodes that were down. If the dead one was gone for
good, nothing named the way out. `kiln status --json` gave an error and no more, since all that it knew came from a leader.

Replicas answer questions about themselves with no quorum. So any command that fails for want of a leader now asks them, and
`cli/operate/quorum.rs` turns the answers into advice. It offers `force-recover` only if that would give a majority. Names come from the
cluster's folder, since there is no roster to ask.

`kiln status` still waits until its timeout, and then fails. Ending at once was considered, but scripts poll it while nodes
restart, and a restart looks just like this for a moment.

An upload that stalled before the catalog had confirmed its packs could not tell "collected" from "not reported yet", and in the end blamed
the nodes. It now checks whether the nodes that gave it receipts are still up, as the same processes. It does not time the stall,
because the monotonic clock stops while a laptop sleeps.

## Following the manual as a new operator

The manual had grown by a sentence for each fix, until its steps were buried in algorithms. Before it was rewritten, its procedures were followed on three to five nodes on loopback,
with a build of f6924c3: planning, inviting, racks, a pool, metrics, quotas, renewing, revoking, moving, draining, forced recovery, lost disks and an upgrade from format 9.
Nothing was lost, and no answer was wrong. Configurations and credentials with byte-order marks, Windows line ends and the like were read correctly, or refused with the cause.

The faults were mostly in the manual:

- It said to start a node whose disk was lost with an empty folder. But the credential is on that disk too, and `invite` refuses the name until it is revoked.
- It did not say that an invited node inherits neither `native` nor `rack`, that a moved node keeps its old `machine`, or that a cluster of one node cannot grow.
- A key that is added at the end of `node.toml` falls under `[history]`, and is refused.
- It gave 29 GB for the collector's memory and 16,384 for nodes' connections, long after both had changed. So figures now stand only where they were measured, and bounds only in `docs/bounds.md`.
