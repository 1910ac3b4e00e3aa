# Where reusable results are kept

**Problem.** Monday's build should reuse Friday's. At 300,000 tasks an hour a week is 50 million results. They were kept in
the ledger, which is in every replica's memory and in every snapshot, so reuse reached back 13 hours. Records of what tasks
observed were about to add several entries a task.

All timings here are from one shared 32-core machine with a load of 40 to 90, and from builds that were only lightly optimised.

## The entries

A result can be computed again, so it needs no consensus. It does need to outlast restarts and the replacement of replicas.

| Where | For | Against |
|---|---|---|
| Each replica writes its own shard's results as it applies the log | No messages | A key could be in any shard, so each lookup asks them all |
| On any node, by consistent hashing | Scales with the farm | Only nodes with a replica know the roster, and workers come and go |
| **On every replica of the shard that the key hashes to** | Those nodes are few, well connected and already replaced when they fail | Four copies |

The first two were weighed by argument, not built. A write returns once two hosts have it, and is [repeated](observation.md#extra-attempts-on-1000-nodes) if they do not. A read asks one host, and then
the rest for what that one lacked, so any one host may be slow, down or empty. A new replica copies its shard's keys from another.
Without that, draining the replicas one by one would have lost every entry that nobody read meanwhile.

Claims, by which equal tasks run once, went from the log to the leader's memory. A task that waits for an equal one no longer
takes the result from that task's ledger. It waits until the result has been stored, and looks it up like any other.

A result is stored just after it commits. A job's join waits up to a second for that, so a build that follows it cannot miss, even
if every node is killed in between. A new leader stores again what was accepted in its predecessor's last ten seconds.

### Which engine

Three million random keys with 136-byte values, in batches of 1,000 that must outlive the process, with a 128 MiB cache, on a file
system in memory. Two runs each; the program is in 4fa5097.

| | Fill | Bytes written | Size | 20,000 hits | 20,000 misses | Peak memory |
|---|---|---|---|---|---|---|
| **fjall 3.1**, an LSM tree | 19, 18 s | 2.7 GB | 520, 536 MiB | 294, 239 ms | 80, 46 ms | 217 MB |
| redb 5.0, a B-tree | 54, 52 s | 22.5 GB | 775 MiB | 166, 162 ms | 174, 170 ms | 147 MB |

Keys are hashes, so a B-tree rewrites a page for each entry, and redb must fsync for a write to outlive the process. That is on
the disk that Raft fsyncs to. fjall's slower hits matter less.

### Fifty million entries

`bench/reuse-store.sh` put them all in one real node, where a cluster would divide them among its shards. Each value was 112 random bytes, the
size of a result that is one blob. The folder was on a file system in memory, so the times say nothing of a cold disk. One run:

| | Node's peak memory | Size | 20,000 hits, three times | 20,000 misses |
|---|---|---|---|---|
| After filling, which took 642 s | 373 MB | 8.7 GiB | 523, 455, 202 ms | 481, 103, 119 ms |
| Just after `kill -9` and a restart | 277 MB | 8.6 GiB | about 1 s, 245, 269 ms | 149, 122, 129 ms |
| 100 s later | 291 MB | 9.6 GiB | 197, 188, 194 ms | 89, 69, 73 ms |

Every stored key was found. The entries were written directly, so the node had no finished jobs. Those take memory of
their own ([retention](retention.md)).

### Damage

Each set of values has a checksum that covers its key. If the database reports damage, the host deletes it and copies its keys from the others.
A release build aborts on a panic, and a library that reads damaged files may panic. So on the database's threads the panic hook
parks the thread for good, and the host starts afresh. A child process would have been cleaner, at the price of another hop for each
lookup. In 240 trials of random damage fjall reported an error 162 times and never panicked, so the hook has yet to be needed.

Those trials did find that a database whose version file had gone failed to open for ever, with an error that was taken for the disk's. Now every error but
a shortage counts as damage.

### Floods

Nothing expires while there is room. Near the budget a host surveys its table, and cuts users to a max-min fair level, oldest use first.
A value is charged to its last two users and stays while either keeps it. Otherwise Mallory could compute or read Alice's results,
so that they became Mallory's, and then flood them out.

A user who has more than an equal share can lose recent entries to another's flood. Never evicting anything under a week old was ruled out,
since a flood would then keep everyone's new results out for a week.

## The objects

An entry is no use once its objects have been collected, which was a day after its job at most.

| How | Against |
|---|---|
| The collector lists the entries | 50 million lookups every two minutes |
| Each pack has an expiry in the catalog | Each result has a pack of its own, and the catalog is in memory too: 50 million entries of a few hundred bytes |
| **The catalog drops the pack, and its holders keep it in an archive** | Nothing repairs an archive, and a hit on it is slower |

The first two were not built. The collector marks all that a reusable result leads to. When it collects a marked pack, it stores the
pack's holders under its id, and they move it to a folder that gives way to durable packs. A hit has them write it back, copies it if only
one still has it, and adds it to the catalog like any pack that is newly reported. So the rules of collection did not change, but for
one thing: a hit now holds every pack below its root, since a collection that is under way has not heard of a root that has just come back.

The same call has a holder check a pack that an earlier run wrote. Before, results missed after a restart until the first scrub reached them.

## 200 equal tasks with large results

Each hit was proposed as it was found. Two hundred of 4 MB passed the 512 MiB at which a leader gives up, and each successor did the same.
Now a lookup's answer is bounded in bytes, a user has four lookups under way at most, and anything large waits for room in the log.
The reproduction then took 14 s, with no election.

## Explaining a miss

A miss needs something to be compared with. The index of observations knows earlier tasks with the same identity, but those may be
another user's, and a changed module or flag changes the identity. An entry for each way in which each task could differ would have
multiplied the store by five. So each job leaves one value with about 70 bytes for each cached call, and all the matching is done
when somebody asks. A parent that was reused hides its children from that job, so up to twelve earlier jobs are looked through.

## Wrong guesses

- That a hook which never returns could be tested in the test harness's own process. The harness replaces the hook as it exits, and waited for ever.
- That hosts which had once been too slow could be given a short wait until they met it. On a busy machine they might never do so, and every lookup would
  miss. A probe with the full wait now decides.
- That a tenth of a node's disk budget was room enough. On a local cluster with 850 MB a node, a rebuild of 20,000 compiles ran
  9,836 tasks for 483. It was first blamed on the restart between the two builds. More likely the first evicted its own records, which need 164 MB and had
  about 85: with more room the count was exact. That run's logs were not kept. Small disks now give up to half as much again.
- That only questions which both records asked could explain a miss. A parent that found a folder missing asks other questions once it is there.

## Left

- A job that is deleted before the collector's next scan has nothing archived.
- An archive is not repaired. A result survives the loss of one of its holders, and not of both.
- A node's archive holds a million packs at most, so a week of the studio's results needs a hundred nodes.
- Until its first survey after a restart has ended, a host counts only what has been written since.

## Sizing it

A result with one blob takes about 200 bytes, so a week at 300,000 tasks an hour is 10 GB, divided among the shards. The observation record of a compile takes 5 to 30 KB.
The database keeps a tenth of `reuse_bytes` and 384 MiB for its own use, or half of a small one. That is why the manual advises twice what a week adds.
