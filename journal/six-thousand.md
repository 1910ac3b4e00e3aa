# One node for each of 6,000 workers

**Problem.** With 100 one-slot nodes on each of 60 machines, shard 0 had no leader after three minutes.

## What was wrong

It was repeated with 375 nodes on each of 16 four-core virtual machines, and four shards. After 83 s the cluster was not ready.
Every node that had no leader asked three contacts who led, ten times a second, and all began with the same three. The contacts
are the founders. Each held 6,000 connections, their machines had no idle processor, and a leader lost its followers within seconds.
Its successor then dialled all 6,000 nodes from its own thread, and wrote off those that had not come in 2 s.

## What was built

- **Searches are paced by the cluster's size** (`protocol/leaders.rs`). Each grant says how large the roster is, and all nodes together
  then search about 2,000 times a second, each asking one contact. A node that has never had a grant backs off to 3 s. Up to 200 nodes
  nothing changes, and clients never back off. With no leader at all, the same machines were then 10 to 15% busy.
- **Nodes pass a new leader's announcement on** (`shard/leader/reconnection.rs`). The leader tells 128, and each node that connects is asked
  to tell one more. So nodes arrive exactly as fast as the leader takes them, and it dials almost nobody. A node's 2 s run from when it is told.
- **Busy nodes renew once a second** where there are over 2,000, as idle ones always did. A renewal costs its leader about 50 µs, so
  6,000 idle nodes take 30% of its thread, and twice that rate left too little for the build.

That was ready in 29 s, with 300 nodes on each of 20 machines. But a release then took 151 s, where the free farm takes 37. The build's
leader lost its quorum at the peak, all its sessions began again at once, and it ran out of descriptors, with 9,000 of them in `CLOSE_WAIT`.

- **A leader's connections have threads of their own** (`net/tls/overflow.rs`). On one thread, each of Raft's steps waits for every ready connection.
  With only the sessions moved, the leaders wrote off 61 nodes during the start instead of about 2,000, but three of four still fell at the peak.
- **Nodes reach the catalog through a relay** (`protocol/relay.rs`) where there are over 2,000. Otherwise each dials all four leaders in a build's
  first seconds, to report its packs. A relay is a contact that leads nothing. If it fails, the node calls the leader itself.

The next run had the relay, all control connections moved, and 100 nodes a machine in place of 300. No leader fell. Which of the three mattered most was not measured.

## What it measured

At `49a6099`, less a few commits that landed beside it: 100 one-slot nodes on each of 60 four-core virtual machines, with
`bench/farm.sh plan PLAN 100 HOSTS -- --slots 1 --shards 4 --disk 1GB`. All runs were on one cluster, and every answer was right.
It was ready 17 s after the first node started. The workloads are `generate.py release --profile thousand`, and `cancel`.

| Seed | Time, s | Against the free farm | Against the bound | Everyday p99 over bound, s | Attempts for 20,001 tasks |
|---|---|---|---|---|---|
| 504 | 40.3 | 1.01 | 1.15 | 3.7 | 20,279 |
| 505 | 42.6 | 1.15 | 1.32 | 3.2 | 20,144 |
| 507 | 45.7 | **1.20** | 1.36 | 6.0 | 20,207 |
| 508 | 37.4 | 1.01 | 1.14 | 3.9 | 20,226 |
| 509, its leader killed about 12 s in | 41.9 | 1.13 | 1.32 | 5.2 | 20,151 |

- **Without a fault no node was written off.** Each leader's main thread was 46 to 59% busy, even between builds. That is what to reduce next.
- **The killed leader was replaced in 0.7 s, but 681 healthy nodes were written off,** the last 6.7 s after that. So the target, that no healthy task
  restarts, is not shown to be met. The build made no more attempts than the others, so most of those nodes had nothing to lose: idle ones are told last.
  Earlier in a build it would be worse. The 12,000 handshakes take longer than the 2 s that a node is given.
- **The cancel of 26,101 tasks was acknowledged in 1.07 s,** where the target is 0.5 s. The last guest started 1.0 s before that, and the last stopped 0.5 s before.

## Not built

- **A tree of announcements** reaches everyone in 100 ms, but then 12,000 handshakes arrive at once, beside the leader's heartbeats.
- **A relay for sessions on each machine** would help only a test that packs 100 nodes on one. The studio's workers are machines.
- **Connections kept open to followers** would make a failover free of handshakes, for 12,000 idle connections on every replica, at 30 KB each.

## Descriptors

A leader has two connections for each node's session, and some for calls. The machines allowed a process 20,000 descriptors, and that could not be raised.
The first build used them up, since every node also connected to all 16 hosts of the reuse store. Nodes now write their records through one relay.
Leaders then had 13,500 to 16,100. The last shard's had 19,000, since every node asks it who that relay is. A real farm should allow ten a node, as `docs/kiln.service` does.
