# Placing packs, and spreading chunks

**Problem.** Two needs pull apart. A task that reads 64 MB of its own wants all of it on one node, which
means long stripes. But in `hot`, 200 nodes read a 200 MB snapshot and no node may send over 5% of what
moves, which means scattering. And when every node reads one cold object, the slowest must finish within
1.8x the time of one copy, which is Kraken's published ratio.

## Where packs go

Two of an upload's three copies lie in 128 MiB stripes, each overlapping the next by half, so any 64 MiB
range is whole on one node. With a single long copy, stripes would need 256 MiB to lose only 6% at their
edges, and four tasks would want each node. The third copy is scattered pack by pack, and readers prefer
it. They need no flag for that: they order holders by a hash of pack and node, and the upload picks a
node that comes before the stripes' in that order.

A result stays on the node that made it, and goes to a partner on another machine.

A spawn asks the store which nodes hold its ranges. That needs only the nodes above level 1, since a
level-1 node is stored with its chunks. [Locality](locality.md) says how placement uses the answer, and what it knows of caches.

`bench/data.py locality --nodes 8` has tasks read 64 MB each with half the slots free, and counts all
bytes moved against them. The first run had 83.5% local, against a target of 90%. Read-ahead ran up to
32 MiB past the end of each range, and packs were assigned to stripes up to 11 MiB off. With both
fixed: 100.0% in three runs, and in one with 16 nodes.

One run on separate machines had 39%, and no record of why. One way to get there has since been found. If an upload
stands still for a few seconds, every node with a pack on its way looks slow, which can be most of a small cluster.
Each was then passed over for ten seconds, so the stripes broke up and the copies piled onto the rest. In a test with
one such stall, a node that should have had all of a 50 MiB range had 51 to 56% of it, in three runs. A receipt now
clears a node's name, and the same test has 100%. That this is what happened in that run is not proven.

## Hot chunks

A holder remembers who has lately fetched each chunk, and once it is busy it points later readers to
earlier ones. `store.spread_fan_out` is how many are pointed to each, on average.

`bench/data.py hot --nodes 200 --slots 6 --seed 7 --set store.spread_fan_out=F`, sleeping, on one shared
32-core machine. The tasks read 8.7 GB.

| Third copy over | Fan-out | Moved, MB | Busiest sender, MB | Its share |
|---|---|---|---|---|
| all 200 nodes | 0: holders serve everyone | 1,471 | 386 | 26% |
| all 200 nodes | 1: a chain | 1,372 | 33 | 2.4% |
| all 200 nodes | 2: a binary tree | 1,423 | 40 | 2.8% |
| 32, at random (seeds 7, 8) | 1.25 | 1,420, 1,460 | 74, 85 | 5.2%, 5.8% |
| 32, evenly (7, 8, 9) | 1.25 | 1,437, 1,484, 1,473 | 65, 76, 70 | 4.6%, 5.1%, 4.7% |
| **48, evenly (7, 8, 9)** | **1.25** | 1,404, 1,501, 1,507 | 63, 60, 64 | 4.5%, 4.0%, 4.2% |

Scattering over all nodes is best here, but a reader needs a connection to each source, and with 1,000
nodes on one machine the handshakes cost more than the bytes. For the same reason, the last three rows
serve small reads directly for longer before pointing elsewhere.

## Once for each machine

With ten nodes on each of 100 machines, `hot` moved 103 GB, nearly all of it over links that cost processor time too. Every node
fetched the common 64 MB from wherever it was pointed. Now a holder points a reader to an earlier one with the same IP address, if
there is one. Only a node that brought the chunk to its machine is offered to other machines. Nothing new is sent or configured.
A cache that a machine's nodes share would also save the copies between them, but they would have to agree on eviction and on whose
budget it is. That was not tried.

| `hot --profile farm` | Before | After |
|---|---|---|
| 400 tasks on 8 machines, one run each: time, s | 28.3 | 26.7 |
| Over the network, GB | 8.4 | 3.3, with the end of the ingest |
| 5,000 tasks on 100 machines, not the same ones: time, s | 28.6 | 26.7, 27.0, 25.7 |
| Moved between nodes, GB | 103 | 108, 115, 109 |
| Over the network, GB | not measured | 37, 40, 39 |

*After* also has parents that do not wait for their spawns, so the gain in time is the two changes' together.

What is left is spread thin. In a profile of 50 such readers on ten nodes, the guests' own hashing took 36% of the nodes' processor
time, the kernel 26%, checking chunks' hashes 13%, and copying and clearing memory 7%.

On one machine all nodes share an address, so the tree should be as it was. `bench/run.py hot --profile thousand --nodes 200` moved 1.27 to
1.43 GB in four runs with the change, and 1.27 to 1.41 GB without, in turn, at a load average of 60 to 100. The busiest node sent 4.97, 4.3,
3.9 and 3.9% with it, and 4.6, 4.2, 4.7 and 4.6% without. Three runs of `data.py hot` with it had 4.6, **7.2** and 3.2%. **That one is over
the limit of 5%, and why is not known.** The limit has little margin on a crowded machine.

## Everyone reads everything

Loopback cannot show this, since it has no line to fill. `bench/slow-lan.sh` gives each of 32 nodes a
network namespace and 200 Mbit/s each way. A plain TCP copy of 200 MB then takes 8.36 s.

    LAN_SET=store.spread_fan_out=F bench/slow-lan.sh bench/data.py spread --scale 0.2 --sink 192.0.2.2

| Version | Fan-out | Fetches at once | Slowest, against one copy | Busiest sender, MB |
|---|---|---|---|---|
| First (30 nodes, 150 MB) | 2 | 48 | 4.01 | 687 |
| Hedging by depth | 2 | 32 | 2.27 | 375 |
| | 1 | 16, 32 | 1.43, 1.53 | 231, 235 |
| | 1.25 | 8, 16, 16, 32, 48 | 3.05, 1.47, 1.49, 1.92, 2.24 | 274, 231, 242, 301, 275 |
| Also, one first reader | 0 | 16 | 3.11 | 477 |
| | 2 | 16 | 1.96 | 287 |
| | 1 | 16 | 1.60 | 221 |
| | **1.25** | 8, **16** | 1.53, **1.47** | 255, 250 |

Each figure is one run, on a machine whose load was 40 to 100. This is not yet the figure for separate
machines, whose links are faster and longer.

- A binary tree was the first guess, and it cannot reach 1.8x: whoever is early is early for every chunk,
  and sends twice what it receives. A chain sends no more than it receives, but is as deep as the cluster is
  large. With 1.25, a random quarter of readers take a second child, so the depth is logarithmic.
- The first version collapsed. A reader waiting its turn down the tree took its peer for stalled, and went
  to the striped holders, as did everyone below it. Now a referral says how deep the peer is, the wait grows
  with that, and the fallback is the scattered holder.
- More fetches at once is not faster. They share the link, all arrive late, and each hop adds that delay.
- The 3.05 with 8 at once was the three readers that a holder always served itself: everyone wanted the
  same pack, and got a third of one link. Serving one made it 1.53.

## Bulk and control

On 16 such nodes, `generate.py cancel --tasks 400` was acknowledged in 6 and 7 ms with the links idle. While
every node was reading a 350 MB blob it took 84, 85 and 118 ms, and no node lost its lease. Control has
connections and a thread of its own, but shares the links' queues, which here hold 20 ms or more at each end.
