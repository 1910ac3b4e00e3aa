# Stops, leases and votes on connections of their own

## The problem

A session was one ordered stream each way. An independent review sent a node gigabytes of results, and a cancelled guest
there stopped 6 s after the acknowledgement, when its lease ran out; a bystander lost its lease too. An ordinary shuffle on
a 1 Gbit/s link gave 3 s. `shard/tests/shard/congestion.rs` shows the same with the real worker on a link of 1 MB/s: 5.95 s
in both cases. In the other direction, a node's own results held up its confirmations and renewals.

Raft had the same fault. Heartbeats avoided the stream of appends, but shared a pooled connection with every other control
call between two nodes, some of which carry megabytes. A test that fills that connection deposed the leader.

## Options

Only the third was built.

1. **A priority queue in front of one connection.** What has reached the kernel cannot be overtaken, and one frame can be 7 MiB.
2. **Small frames and a window of credit on one connection,** as in HTTP/2. The wait is then the window over the connection's
   share of the link, which is still seconds when a leader feeds hundreds of nodes. One lost packet of data holds up a stop.
3. **A second connection.** It costs a socket and a handshake for each node and shard. Both are opened at once, and the
   node attaches the second along with its first renewal, so a failover takes no more round trips.

Raft's calls now have a pool of their own, which took one line.

## What two connections break

- **A stop can overtake its start.** It says how many starts had been sent, and the node remembers it until it has seen that many.
- **A result can overtake a stop.** We had not thought of this. In the first version a parent that was cancelled with its
  children could hear that they were cancelled before it was stopped itself, and the simulation failed on dozens of its
  200 seeds. Now each stop is repeated on the data connection, in its old place. The control connection only makes it earlier.
- **The data connection can fail alone,** and the node would keep its lease but finish nothing. Each renewal carries the node's
  counts of frames, and the leader closes a session that has frames to move and has moved none for 8 s.

## Results no longer come unasked

With stops out of the way, other users' starts and results still waited behind the hostile job's. So a leader sends an
outcome with its news only while under 256 KiB is on its way to that node. Otherwise the node fetches it on the bulk lane, a
megabyte at a time, when the guest asks. A guest that never looks at its results now costs almost nothing to send or to hold.

## What it costs

`bench/run.py tiny chain --seed 4242`, three runs each in turn on a quiet machine of 32 cores. The later commit also has
[the bound on memory](memory.md), and other changes.

| Commit | `tiny`, ms | `chain`, ms |
|---|---|---|
| fd8a26a, before | 873, 895, 792 | 2,544, 2,614, 2,592 |
| a748a26, after | 938, 821, 765 | 2,584, 2,669, 2,392 |

No difference shows. The second connection has not been measured with a thousand nodes.
