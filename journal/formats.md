# Opening what earlier releases stored

## The problem

Up to b2310fb there was one `DISK_VERSION`, and a folder with another was refused. Postcard writes no names, so any change to a stored type lost the cluster.
Nothing versioned behaviour at all. Commit 2e2a6ec changed when the ledger fails a job and no encoding, so two replicas could have applied one log differently.
A stopped node always leaves entries past its snapshot, and a killed one leaves some that may or may not be committed. Format 8 also rewrites much of the ledger and the catalog.

## Who applies the old entries

| Option | Why not, or why |
|---|---|
| The old binary seals its log and writes a snapshot | b2310fb has no such command, and a node that was down would have no way back. |
| A tool converts each folder offline | One replica cannot know which of its last entries are committed. |
| The live ledger keeps every old rule behind a gate | Right for small changes, and the plan from format 8 on. For a rewrite it would keep two ledgers in one. |
| **A frozen copy, inside the running replica** | Raft settles the tail as it always does. Nothing on disk is rewritten, so a kill at any moment is an ordinary restart. |

`crates/format7` was cut from b2310fb by a script that deleted whatever the compiler found unreachable from `apply`: about 7,200 lines are left. It is not trusted for that reason alone.
9,600 made-up entries were applied by the real ledger and catalog of b2310fb, and the copy must reach the same 24 states, byte for byte.

Entries mark their own format. An old one starts with its term, which is never zero, so a new one starts with a zero. Old snapshots and archive sections start with a length, so new ones
start with ten bytes that no number can be. `consensus` needed no change. The state is converted before the first new entry, or when the replica comes to lead, which is the same place in the log.

## How names are kept

The first plan was to store snapshots and archived jobs as MessagePack with named fields. Measured on a real snapshot of 197,676 tasks, in the dev profile on a machine with a load of 96:

| | Size | To encode |
|---|---|---|
| Postcard | 64 MB | 0.32 s |
| MessagePack with names | 299 MB | 2.24 s |

That is 4.7 times the disk for every snapshot, and the ledger's room is reckoned in those bytes. It would not have been enough either. Format 9 must read format 8's *entries*, which hold specs,
so they too would need names or frozen types, and they are on the critical path and bounded by their size in postcard.

So values stay in postcard, and the names are kept once for each format, as Avro does. `trace.rs` finds the schema from the types' own decoders. An old value is streamed through its schema into MessagePack,
and read by name. That costs nothing until an upgrade. Then the same snapshot took 0.95 s to restore and 6.7 s to convert, and the peak of memory went from 368 to 662 MB.
The conversion runs off the control thread. The shard has no leader meanwhile, and it runs again at each start until the next snapshot.

What failed on the way:

- `serde_ignored` was to catch a dropped field as it was read. It refuses any map whose keys are not strings, and nearly all of ours are ids. Now a test makes up old values that have
  every field and variant, converts them, and looks for each name in the result. That also covers what no sample happens to have.
- The tracer first drew variants at random. After 100,000 passes, two of `Refusal`'s, five enums deep, had never come up. It now goes depth first.
- `#[serde(alias)]` looked like the way to rename. Serde lists aliases among the fields, so a schema cannot tell them apart.
- `serde-reflection` was passed over without a trial, because as far as we know it must be given each nested enum by its type, and most of ours are private.

## Noticing a change of rules

A log written by hand would need a line for each new command, and would get none. So the logs are made up from the schema, with ids copied from the state. Of 72 kinds of command:

| Generator | Kinds that never changed the state |
|---|---|
| Variants drawn evenly, and useless entries dropped | 7, among them `Finish` |
| Variants weighted by how many commands they hold | 7: twelve commands end an attempt, and one begins it |
| A kind is drawn first and tried 40 times; `Submit`, `Assign` and `Spawn` 12 times as often | 3: `Sweep`, `Recompute`, and an attempt's `Cancel` |

The record is each log's final snapshot and not a hash, so that a later release can convert it and compare.

We expected those logs to be enough, and they are not. Of nine one-line changes to the ledger's and the catalog's rules, such as one more retry, they caught three. Nor can they reach what needs a large state, such as sweeps.
So `xtask/tests/formats.rs` also hashes the source of all that applies a log. That sees every change in those files, a harmless one too, which its author must then vouch for by hand. The logs remain as the check that cannot be talked round.

## The folder

Its mark is renamed, which is atomic and needs no room. A new folder is marked `unjoined-v8`, which b2310fb ignores, until its node hears from a leader. Leaving it unmarked until then
was simpler, but a replica is created before any leader exists, and a crash would have left data without a mark.

`make_cluster.py` has a real build write the cluster that CI opens. Its credentials and retention last a century, pins go by the catalog's logical clock, and NaNs are canonical so that results are reused on any processor.
It keeps its own loopback address, and runs of the test take turns for that. An output folder's mark holds only for its inode, so `under_load.py` checks that instead.

## Under load

`under_load.py` upgrades five nodes from b2310fb while four clients upload, submit and join. One node is killed before and returns last, each other is killed again within a second of its first start, and three more kills follow.
Its first version had five replicas, and stalled with one absent. That is the recovery rule, by which an odd number of restarted voters must all answer, and not the upgrade. It now has the default of four.
Six runs with different seeds each confirmed about 250 uploads and jobs, and lost none. Four of those were after replicas got fixed addresses, and two after the accounts were rewritten.

That rewrite shows no recent bytes until the first recount, so the test of the recorded cluster, which expected some usage at once, failed. It now shortens the collector's period and waits until each user's pins are counted.

## Checked independently

Clusters of b2310fb were filled with what the recorded one lacks, and upgraded. All that the old client printed was compared with what the new one prints, before and after rounds of the collector.

**A live job could lose a result.** A cached leaf's random bytes now derive from all its arguments, and in format 7 from its identity. With every copy of such a result gone, its recomputation
"gave a different result", where b2310fb finished the job. A `HashMap`'s order is enough for that. Only parents had kept their old bytes. Giving them to every old module would have kept its repeated UUIDs too.
So the conversion marks who wrote each live job's packs, and only their recomputations draw as format 7 did. The time of a task's end could have told the same without a stored flag, but it comes from leaders' clocks.

`kiln why` has no marks for a parent of format 7, and counted its phases once for each of its stretches. They are now held to the attempt's totals.

## Still open

- A command's result of format 7 that has files' times in it [cannot be recomputed](bugs/k46-command-of-format-7-cannot-be-recomputed.md), since those have changed too. Its parent starts afresh instead.
- Releases with different wire versions do not talk, so this upgrade stops the farm. Entries already carry their format, so a leader could go on proposing in the old one until all replicas are new.
  It would then need to write old encodings, which nothing does yet.
- No gate exists yet, and no conversion from format 8, since there is no format 9.
