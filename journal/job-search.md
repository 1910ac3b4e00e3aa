# Searching a million jobs

## The problem

A user who tried a nightly build from the manual could not find it the next day. `kiln jobs` listed the latest 20 by id, and an idempotency key was accepted by no other command.
The target is a search by name, tag, user, state and time in under 200 ms among a million jobs. A name must also resolve wherever an id does, so every `kiln logs nightly` is a search.

The ledger keeps 20 bytes for an archived job. All else is in a segment in the store, whose index had only each job's id, user and place. The old listing read 16 segments for a page, and decoded each job that it showed.

## Options

These were compared on paper, for a million jobs with a name and a tag of 30 bytes together. Only the last was built.

| | A search reads | Replicated memory | Earlier releases' jobs |
|---|---|---|---|
| A summary in each ledger row | Nothing | About 100 MB more on every replica and in every snapshot, five times today's | Must be backfilled through the log |
| A Bloom filter of words for each segment, in the ledger | Few indexes for an exact name, and all 1,000 to 10,000 for a glob or a time | 2 MB | Have no filter, so are always read |
| Summaries in the segment's index, read for each search | All indexes, each about a thousand entries to decompress and decode | None | Read as "may match" |
| The same, and a cache of them on the leader | Only the segments that have a match | None. 46 MB on the leader alone | The same |

## The choice

The cache only chooses which segments are worth reading. Whether a job is listed is decided by the same test on the job itself, after it has been read. So a missing or stale summary can cost time, but cannot show a job to someone who may not see it.
It also covers the jobs of formats 7 to 12, whose indexes have no summary: they are private and unnamed, and their state and time count as "may match".

The archive's writer fills the cache as it stores each segment. A new leader begins with none.

## Measured

`bench/search.py` ran a million jobs of 201 users on three nodes and eight shards, which made about 4,300 segments. It timed the whole `kiln jobs` command nine times for each search, with an optimised build on eight cores of a machine whose load was 70 to 160.

| Search | Median | A new leader's first |
|---|---|---|
| Eight searches by name, glob, tag, user, state or time | 13 to 75 ms | 62 to 549 ms |
| No filter | 418 to 1,747 ms | 439 ms |

Two guesses were wrong.

- **The plain listing was the slowest.** Busy users' jobs and the others' are archived separately, so the newest segments may have older jobs. The client read those, 20 to a round trip, until none could be newer than its best 20. It now sends the end of its twentieth job, and the leader leaves a segment at the first job that is older.
- **Warming the cache had been rejected,** since it makes each election read indexes that nobody may ask for. But every use of a name is a search, and a week of quiet minutes makes twenty times as many segments as this run did. A leader now reads them one at a time, starting 10 s after its election.

Neither change has been timed yet.

## Names

A name may be a date such as `20270109` or a short commit hash, and both are valid prefixes of an id. Refusing them would break the most natural names, so the client looks for both, and fails if they are different jobs.
`nightly/0109` collides with `JOB/NUMBER`. The whole name wins, and a number with a leading zero is never a task's. `A:B` in `kiln get` is either a path in your job or another user's job, and again both are tried and a tie is refused.

## Public jobs

`find` in `shard/service/lookup.rs` still demands ownership, unless its caller passes `Asker::reader`. A call that is added later is therefore closed to colleagues until someone opens it.
One read stays closed: why cached tasks ran is worked out from the owner's earlier jobs, which may be private.

## Pins

A segment expires whole, and holds up to 1,024 jobs. Three ways to keep one of them:

- Keep it in the ledger. A release of 20,000 tasks takes 20 MB there, so 90 nightly builds would take 1.8 GB on every replica.
- Copy it to a segment of its own. That segment would be the newest, which breaks the order that listings rely on, and a pin could fail for want of space.
- Keep the old segment for that job alone. The other rows expire on time, and the collector already ignores the jobs of a segment that the ledger no longer locates there.

The third was built. Its cost is that the segment's compressed records stay on disk until its last pin ends, as they already did for deleted jobs. Their objects go on time.

## Which job is the latest

A name meant the job with the greatest time of submission, and each shard takes that time from its leader's clock. With one machine's clock 40 s fast, `kiln join nightly` gave older jobs. An independent check found it.

| Option | Why not |
|---|---|
| Keep a name's jobs in one shard | A key already chooses the shard, and a restore may change the number of shards. Stamps can also go back at an election. |
| Stamp a job no earlier than the name's latest | A job's age, and so all its tasks' times, would stand still until the clock caught up. |
| Compare ages, by each leader's present clock | It is wrong across elections, and within a round trip. |
| **A rank, one above the name's latest, which the client looks up first** | A named submit costs a search, and waits while any shard has no leader. |

The search for the latest used to stop by comparing times too. It now reads each shard to its end, but asks only for ranks at least as high as its best, which the summaries answer.
A rank is never below the client's time of day. That matters only if a later job's record was out of reach during the lookup.

The same lookup for every unnamed submit would make each wait for any shard's election. So a command with no argument still finds the latest by the stamps. If that job was submitted from this machine, the machine's own log of its submits overrules them.
Between one user's jobs from different machines, the clocks still decide. Only `tasks`, `logs`, `why` and `trace` use that default.
