# What a gigabyte costs to move

**Problem.** Moving a gigabyte took 3.1 to 5.2 s of processor time, against a target of 2. Each byte was copied eleven times and hashed three.
The guess was that a read, a buffer and a map entry for each 32 KiB chunk were much of that.

## What each change gains

7e1616b1 has each behind a switch, and d1d2754a removes those. Both sides ran at the same moment on the same eight cores of a busy machine, so that they met the same noise.
Alone on a quiet machine, all figures would be lower. *Spread* is `kiln bench spread` of 300 MB on eight nodes, which moves 1.57 GB.

| Change | Workload | Without | With |
|---|---|---|---|
| Records that lie side by side share one read and one buffer (`disk/read.rs`) | Spread, s a gigabyte | 4.59, 4.45 | 4.55, 4.42 |
| And a chunk that was fetched ahead waits in memory for its first read (`objects/read/unread.rs`) | The same | 4.40, 4.47 | **4.01, 4.06** |
| Both | 60 tasks on 12 nodes, which each read the same 64 MB; s in all | 14.0 | 14.1 |
| And a range that another attempt has hashed for its record is not hashed again (`observation/recorder/ranges.rs`) | The same | 13.4 | **12.7** |
| All three | 600 compiles with full-size reads; s in all | 11.7 | 11.3 |

**The guess was wrong: larger reads gain 1%, which is within the noise.** They are kept because a holder whose disk is cold then waits once for a batch, and not once for each chunk. That was not measured.
Keeping chunks in memory saves a copy and a hash, and pays back part of it in page faults, which rose from 80,000 to 130,000 a gigabyte.

## What stands in the way

**The target is missed.** This is a profile of *spread* with all three changes, at 3.8 s a gigabyte.

| | s a gigabyte | Could it go? |
|---|---|---|
| Hashing, with the reads of nodes' own packs | 0.60 | No |
| The kernel's copies: sockets and files | 0.52 | No |
| Encryption | 0.23 | No |
| The cache's new pages | 0.30 | With direct writes, but then a warm build would read the disk |
| The rest of the kernel: page faults, TCP, wake-ups | 0.73 | About half |
| Copies in the process, and rustls | 0.52 | About half, with a record layer of Kiln's own |
| Futures, maps, decoding and the allocator | 0.76 | Some. No function stands out. |
| Other threads | 0.12 | |

So about 2 s cannot go on this machine under this load, and no one of the rest is over a tenth.

- Stopping mimalloc's purges gave 3.59 s against 3.90, in one pair. A node would then never give memory back.
- A TLS record layer that decrypts in place would save about 7% (reasoned). That did not seem worth owning one.
- Recording a range by its chunks' hashes would end the third hash. But equal bytes that are cut differently would then not match, so an edit just before a range would run its reader again.
- Guests cannot be given chunks unjoined, since the cuts would tell them something that no record has.
