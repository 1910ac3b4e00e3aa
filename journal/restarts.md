# How long a replica takes to restart

**Problem.** `kiln-faults run --seed 73117 --hostile --rebuilds --every-kind` failed the isolation checker nine times. After every node
was killed at once, both shards had no leader for 8.4 to 9.7 s, where early in the run it had been about 3 s. That run's record was lost.
The guess was that replaying the log takes longer as a hostile user's ledger grows.

**Cause.** The same seed ran for six minutes on an eight-core virtual machine, in a debug build that logged each step. It did not
fail this time, but it showed the growth. The guess was half right: the time follows the ledger's size, and replay is the least of it.

| Seconds, from the first node's start | Snapshots of 170 to 220 MB | Of 340 to 410 MB |
|---|---|---|
| Reading and checking the files, and finding the floor | 0.4 | 1.0 |
| **Writing the snapshot and the log afresh** | **1.0 to 1.5** | **2.6** |
| Reading the snapshot twice more for openraft, and decoding it | 0.7 | 0.8 to 1.1 |
| Replaying the log | 0.1 | 0.25 |
| Until each shard had a leader | 2.2, 2.7 | 4.6, 4.9 |
| **Now**, in the same run | **1.2, 1.6** | **2.8, 3.4**, with files a third larger |

Every start wrote both files again, because what is read after a failed fsync may be only in the kernel's cache. Eight replicas did
that on one disk, so a slower or busier disk would lengthen it further.

**Only the last frame can be in doubt.** A snapshot gets its name only after it has been fsynced. In the log, nothing is written past a
frame until that frame is fsynced. So a replica now fsyncs the files that it finds, writes the log's last frame again in place unless a seal follows
it, and appends its vote (`LogFile::resume`). The bytes are the same, so a crash during that write tears nothing. The log and the snapshot
are read at the same time, and openraft is given the snapshot that is already in memory.

The disk of the tests and the simulation now behaves as Linux does: after a failed fsync it serves the bytes and never writes them.

On the same machine, seven nodes with snapshots of 260 to 330 MB were killed, and then timed until four jobs had run. The two builds took turns.
It was 6.4, 5.0 and 4.8 s before, and 2.9, 2.8 and 2.8 s after. With empty ledgers the same steps took 3.2 and 2.7 s, so that floor hides part of the rest.

**Left.** Reading and decoding still take about 4 ms for each megabyte in a debug build, when eight replicas share eight cores. A user may hold
2 GiB in live jobs, which by that rate is about 10 s. Decoding finished jobs only when they are asked about would not help there.
