# Replicating the ledger

**Problem.** Each shard needs a log that is fsynced on a majority before anyone acts on it. A step of
the `chain` workload takes two or three commits and should beat 2.4 ms, one huge job needs 200,000
commands a second, and a killed leader's tasks must restart within 2 s. Bad disks have their own
entry, [recovery](recovery.md).

## Which Raft

From the first experiments: three processes, real fsync, 128-byte records.

| | etcd 3.4 | openraft 0.10.2 + raft-log 0.4.6 |
|---|---|---|
| One write, median | 0.9 ms | 0.6 ms |
| 16 clients, batches of 128 | 90,000 records/s, p99 55 ms | 650,000 records/s, p99 5 to 8 ms |
| Leader killed, to next write | 0.5 to 1.5 s | 1.0 to 1.2 s |

raft-rs was last released in 2023 and pulls in a protobuf with an advisory. Chosen: openraft, pinned.

## Which log

The plan was raft-log. It was dropped for two reasons, neither of them speed.

- In the first experiments 1 of 489 flipped bits silently shortened its log. Its strict setting caught
  them all, but also rejects the torn tail that power loss leaves.
- It owns a thread and real files, so the simulation could never tear or damage it.

Kiln's log is one file of checksummed frames, a frame for each fsync, behind a four-method `Disk` trait.
After each fsync it writes a 16-byte *seal*, with no fsync, which the next frame overwrites. A bad frame
with anything sound after it was once durable, so it is damage; a bad frame at the very end is a torn
write. The tests flip each of a small log's 3,008 bits: all are reported but the seal's 128, which hold
no data. One case cannot be told apart: power is lost before the seal is written back, *and* the last
frame is then damaged. That is logged, and treated as an old disk. A shard's only replica has nobody to
catch up from, so it [fsyncs the seal too](bugs/k5-lost-seal.md).

The log since the last snapshot is also in memory. Trimming writes a new file. A start [writes only the last frame
again](restarts.md), since after a crash or a failed fsync that one may be only in the kernel's
cache. A snapshot is taken once the log has grown by 8 MiB, or by about the last snapshot's size if that is more.

## What it measures

`cargo bench -p kiln-consensus`: three replicas on one virtual disk of a busy 32-core machine, mutual TLS
on loopback, 128-byte commands. Three runs of each, alternating.

| | Appending | Writing over zeros (chosen) |
|---|---|---|
| Commit, median | 741, 716, 704 µs | 669, 617, 592 µs |
| 128 outstanding, thousand commands/s | 117, 113, 106 | 127, 127, 138 |
| 2,048 outstanding | 596, 587, 567 | 649, 584, 611 |
| 32,768 outstanding | 996, 1,010, 1,009 | 1,026, 996, 998 |
| Confirm the leader, median | 126, 153, 148 µs | 151, 153, 131 µs |
| Leader stopped, to next commit | 228, 228, 231 ms | 223, 226, 223 ms |

**The aim of 0.4 ms a commit is missed.** A bare C program that fsyncs three files at once on this disk
waits this long for the second, in two runs: appending 344 and 380 µs; over zeros 285 and 319 µs; with
`O_DIRECT` 270 and 290 µs. One file alone takes 112 to 152 µs over zeros, so the replicas mostly queue for
one device. A round trip adds about 150 µs, and the rest is handing the write to another thread and back.
Fsyncing on the control thread would save that, but a stalled disk would then stop leases.

A wrong guess: writing the zeros in one 256 KiB call gained only 35 µs and raised the p99 from 1 or 2 ms to
4 ms. Written a page at a time they gain about 95 µs.

## Elections

An overloaded machine stalls for a second, so timeouts must be long; a killed leader must be replaced in
well under that. The two are separate cases.

- A *silent* leader is replaced after 1.8 to 2.4 s, with pre-vote. Heartbeats are their own calls and do
  not wait for an fsync, so even fsyncs of 2 s cause no election.
- After 200 ms of silence a follower asks its peers. If the leader's port refuses connections, or its node
  says that it does not lead, the follower with the longest log campaigns at once. It does so through
  openraft's leadership transfer, which sets aside the followers' wait. That is safe because Kiln never
  relies on that wait: `confirm` always asks a quorum.
- It does the same after about 0.7 s if the leader's machine [accepts no connection](failover.md).
- After a restart the last leader wins ties, so leaders stay spread as they were founded. They are not
  moved back after a failover.
- A leader that has heard no quorum for 2 s also stops sending for a while. Otherwise one that can send but
  not hear would hold its followers for ever.

## Reigns

The shard pairs each commit with the proposal that caused it, so a reign must have no gaps. openraft alone
does not give that: it refuses writes while its quorum is 1.2 s stale, and accepts them again in the same
term. So a reign starts with a `Begin` entry and is numbered by that entry's index, each batch carries its
place in the reign, and every replica skips a batch that is out of place. The leader can then send refused
batches again, or end its reign and start another, with no election.

## Snapshots and the log share a disk

Ten minutes of small jobs had stalls of up to 0.9 s, and a p99 of 394 ms. They were not traced, but snapshots were the suspect.
In a script that writes 300 MB while it fsyncs a small file, the worst of those fsyncs took 132 and 202 ms. With an fsync
after every 2 MiB of the large file it took 10 and 25 ms, and the large file no longer. So snapshots are now written that way.
That did not mend the p99: see [overload](overload.md#stalls-at-each-snapshot).
