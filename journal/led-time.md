# Leaving outages out of deadlines

## The problem

The manual says that time with no leader counts for no deadline and no pin. It did count: [a job of 3 s failed a deadline of 30 s](bugs/deadline-counts-time-without-a-leader.md). Parents' timers need the opposite, so one clock cannot serve both.

## Options

These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Leave out the gap before a new term's first entry | On a quiet shard most of that gap had a leader, so each election could add a minute to a deadline. A leader that is paused and wakes up still has its term. |
| Use the retention clock | The ledger learns it once a minute, and it counts a paused leader's time too. |
| A second reading in each entry, which the leader advances while a quorum confirms it | It needs a new field in every entry and rounds of confirmation, and a new leader still loses the time since the last entry. |
| **The leader adds an entry every second, and the ledger counts at most two seconds of any gap** | It costs those entries. |

Counting none of a long gap was rejected: a shard whose every commit takes over two seconds would never reach a deadline.

## What it costs

A shard commits one empty entry a second while it has a job with a deadline or a build, unless other entries come as often. With only timed pins it commits one every five seconds.
Up to two seconds of an outage still count against a deadline or a lease, and up to six against a pin. So does the time in which a leader has lost its quorum and not yet noticed, if what it proposed then is committed later.

Led time is the shard's clock less a total that begins at zero, so the deadlines and pins of format 13 need no conversion.
