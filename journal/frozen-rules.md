# Old rules are frozen, and an upgrade stops every node

## The problem

A log entry must have the effect that it had when it was written. From format 8 to format 12 the living ledger did that by [keeping every old rule behind a gate](formats.md),
and a design review counted 28 such branches. So nothing could be deleted: replacing transcripts, renewals and lookalikes with [event histories](event-history.md) would have
left all three in the ledger for ever. [Rolling upgrades](rolling-upgrades.md) had the same cost on the wire, and three open bugs of their own.

## Who applies the old entries

The first two were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| More gates | Two ledgers in one. |
| A release of format 12 that seals its log, after which 13 opens only sealed snapshots | It would delete the most, `format7` too. But a user would have to find and run an intermediate release, and a replica that missed the seal would be emptied. |
| **A second frozen state machine** | It costs 10,200 lines that nobody should ever edit. The living ledger, catalog and audit log have no branch on a format. |

`crates/format12` was cut from a5f5ea1a by scripts. They copied the ledger, the catalog, the registry, the audit log and `types` whole, and of `protocol` and `net` the items
that those name. Then they deleted what the compiler called dead, until nothing was. It has the gates, so one copy serves formats 8 to 12.

Three tests hold it still. Its schema must equal format 12's, the recorded logs of formats 7 to 12 must lead to the recorded states byte for byte, and `formats.txt` hashes its source.

A replica goes from `format7` through `format12` to the living state, and never back. A snapshot is written in the format of the machine that holds the state, since
entries of that format may still follow. An empty state is written as format 12's, which is the only type that can say that nothing has been applied.

## What the conversion must not lose

Dropping the removed fields was the first plan. Reading what each of them did found four things that needed more.

| What | If it were dropped | What is done |
|---|---|---|
| The steps that clients had cancelled | A new try would run such a step again. | The job fails, and says why. |
| The ids of cancelled tasks whose records had been forgotten | A join that had said "cancelled" would say "no such task". | They are kept, in archived jobs too. |
| Children's order of birth, in a large job that was still ending | Of two equal names, the other might show. | The frozen machine finishes its sweeps first. |
| Revocations | A replica would not know them until its shard had a leader. | The frozen machine is asked for them. |

The first version also left the room's totals stale when it failed a job. The ledger's test of its invariants caught that.

Every live root that has children begins a new try. Matching its old children to a replay would be the very guess that the new rule removes. The cost is that steps
which are not cached run again, once. `12-live-jobs.tar.xz` is a cluster of a5f5ea1a that was stopped with races, a nested parent, a retried parent and a cancelled step
under way. The test opens it, kills it again in the middle of the new tries, and checks each job's end. So it also replays parents that were built with that release's SDK.

## Format 13

`crates/format13` was cut from f5ca8c1d in the same way, with the live settings added. The recorded logs of format 13 lead to the recorded states byte for byte.
The new try for format 12's parents moved into it, so the living ledger knows nothing of upgrades. The conversion is now a loop of single steps, since each
format would otherwise add a path from every earlier one.

Removing `Inherited.has_cancelled_step` by a conversion of format 14 was tried, and failed the check that nothing is lost. An archived job of format 12 is converted
straight to today's type, and a conversion sees only the names that the old schema has, not those that another conversion adds. The field stays.

## No mixed versions

A node of format 12 would replay by transcripts what a leader of format 13 numbers, so no translation of names could make the two agree. The hello now refuses any other
version, and `Dialect`, `Skew`, the translator and three recorded schemas of messages are gone. The price is an outage for as long as it takes to restart every node.

Raising the version alone was a trap. `Dialect` counted back from the present version, so a node of 13 still let a client of 12 in, and read it by the schema of 11.
A trial with both programs showed that. No test of one program could have.
