# Nodes that are only partly broken

**Problem.** A node was up or down, and reviews of d42fcdc found two states in between. A node that was killed every
3 s came back as the emptiest on a full farm, took its own tasks again, and failed them at the tenth crash. A node that
reached the leaders and no peer held each task for the store's whole patience, and was then given more.

## What counts as evidence

The options were weighed by argument, and only the last was built.

| Evidence | Against |
|---|---|
| Tasks fail or are handed back there (Spark's exclusion lists) | Guests decide how tasks end, so a user could have any node shunned. |
| Peers report that they cannot reach it | A half-connected node reports all its peers, so leaders must count votes, from every node. |
| The node counts its own restarts in its folder | A node that comes back with an empty folder never notices. |
| **The ledger counts its restarts, and it tests itself with inputs that no user chooses** | It finds only the troubles that have a test: peers, disk and compiler. |

Both kinds lead to one quarantine, in `shard/leader/quarantine.rs`. Only the count is replicated. A node says its uptime
and its failed checks at the start of each session, so an election neither ends a quarantine nor begins one again.

A node pings one partner every 4 s, and all of them if that fails or an attempt has waited 2 s for the store. Leaders
are left out, since on a small cluster they are most of the partners. Pings go with control traffic, so that a link
full of someone's data does not fail them. Four rounds must fail, which outlasts the news of a partner's death.

## Whose fault is a crash?

Counting only distinct nodes against a task would let one that kills its only eligible node do so for ever. What tells
the cases apart is whether the node also dies while idle. So the ledger's rule of ten is unchanged, and a node whose
crashes have cost a task three attempts must stay up idle for 10 s, even if it is the only one. A node that dies every
3 s never gets past that. A real killer takes about 70 s longer to fail.

A fixed 10 s would not stop a loop of 30 s, so the wait doubles. It doubles with the attempts that one task has lost,
and not with restarts: a minute of a 3 s loop would otherwise keep a mended node out for the longest wait.

At first every restart counted. The simulation then failed about one seed in 200 (1042 was one) for leaving slots idle:
a few power cuts of the whole cluster had put every node in quarantine. A restart now counts only if one leader saw the
node both before and after it. So a cluster of one node has no defence against its own crash loop.

## What it measured

Debug builds, on a machine that was busy with other work.

| `cargo xtask faults scenarios` | Named after | Slowest small job | With quarantine sabotaged |
|---|---|---|---|
| `a_crash_looping`: 12 kills, 1.5 s apart | 3.1 s | 0.47 s | its tasks fail with `kills_nodes` |
| `a_half_connected` | 11.2 s | 9.3 s | small jobs wait until the cut heals |

## A user can make a node look slow

The first seeded run with a hostile user had two healthy leaders hand their shards over as slow. That verdict
([leaders](leaders.md)) does rest on tasks' times. It is now bounded, not removed: one user's tasks keep work from one
node in 20 in each shard, and a leader that took over from another stays for a minute. The cost is that a second slow
node on a small farm needs a second user to show it. A timed computation of the node's own would be better evidence, and
has not been tried.

That run also failed the new checker, which was wrong. A shard had passed to a node that the sick one could not reach.
Its tasks restarted elsewhere 2 s later, and the old attempts ran out their lease, as promise 4 allows. The checker now
excuses just that.

## A dead process's late hello

Incarnations are random, and the ledger took any new one for the latest. A dead process's delayed first hello so
displaced its successor, which was then refused for good as an old incarnation. The ledger alone cannot tell this from a
restart. Ordered incarnations need a clock or a disk, and Kiln trusts neither. Letting the latest hello always win would
make a dead process's receipts count again. So a leader that knows another incarnation asks for the hello a second time,
and admits the sender only if no other has joined since it asked. That costs one round trip after a restart.

## What is left

- A node that reaches [more than half](bugs/k35-half-connected-node-not-named.md) of its partners passes. A task there whose holders are all out of reach still waits a minute.
- A task whose only eligible node is killed by one new task after another [can be failed with them](bugs/k10-innocent-beside-killer.md).
- Large results were not paced, and two attacks harmed other users through the log. [fair-shares](fair-shares.md) has the fix.

## A compiler that crashes, and a node that keeps handing work back

A second independent review limited one node's compiler to 32 MiB. It aborted, which was taken for the module's fault and remembered for good:
20 jobs of 20 failed, and 20 more after the limit had gone. Now the child first maps 128 MiB, a crash is blamed on the module only if an
empty module compiles, and a refusal is remembered for 30 s. None of the 40 failed then, and the node was quarantined while it was sick.
A machine that has memory for an empty module, but not for a large sound one, still fails that module's tasks.

A node with 256 KB free for compiled code passed its check, which wrote 8 bytes, and was given the same task for over 30 s. The check now wants 64 MiB.
For troubles that no check sees, a task that one node has handed back twice in a row goes to any other with a free slot.

## A machine that refuses memory

With a limit on one node's process, `memory.grow` failed, the guest aborted, and that was accepted as its result. The node failed
fast, so it drew more tasks: four jobs of four failed. Now such an attempt is handed back, and the node tests whether it can map
that much itself; while it cannot, it is quarantined. The first test asked the allocator, which answered from its own reserve, so the
node stayed in use and one task made 61,000 attempts in three minutes. The test now asks the kernel, and a refused attempt pauses.

## Seed 16103

A crash loop interrupted tasks four times, where three are allowed. Shard 1's leader looked slow, and handed the shard to the looping node
0.3 s after its second crash. The third crash took that leader with it. Its successor had never had a session with the node, so it did not
count that restart. Shard 0 quarantined the node at the third restart, and shard 1 at the fourth. All nine attempts that the fourth crash
interrupted were shard 1's.

Now a leader that is slow, starved or crowded does not choose an heir that has restarted within the last 10 s. Counting every restart of a node
that already has one would also have done, but then power cuts would count too. A looping node that leads a shard when the loop begins, or wins
an election during it, still costs that shard one crash more each time.

## Puts beside a quarantined node

In seed 19017 a put of 70 KB took 3.3 s, and its small job missed its deadline. A half-connected node had been quarantined for 6 s, but a client's upload
chose among all nodes that were up, and allows a slow holder 3 s. That was read from the code, and not traced. An upload now offers its packs to quarantined nodes
last, and asks them last to verify it. They are not left out, because they may be needed for a second copy. So does `kiln pin`.

## How soon each check acts

| Fault | Noticed within | The node returns within |
|---|---|---|
| Half of its partners do not answer. Of the two ends of a broken link, the one that reaches fewer nodes is blamed. | 13 s | 3 s |
| Large packets to its partners are lost | 10 s | 5 s |
| Large messages to one leader get stuck | 14 s | A minute |
| It reaches a leader only through another node. It counts as down until this is noticed. | About 20 s | 5 s |
| It has no file descriptors | 2 s | 6 s |
| It cannot compile, or is refused memory | The first failure | 2 s |
| Most replicas cannot dial their leader, or send it full packets | 10 s, and it hands over | |
