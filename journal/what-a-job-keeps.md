# What a finished job keeps

## The problem

One function, `objects_of`, said what a job needs. But its answer was also stored in each segment, for the collector, and the function had changed with format 13. So the collector and backups disagreed about every job from before, and a pinned job lost logs that each backup then asked for.
The function also had an exception: a successful command's output was kept only up to 64 KiB, and its errors up to 1 MiB. The manual promised all of it.

## The rule

A job keeps what a join gives, its tasks' logs, and all that its commands printed. A segment says which version of that rule made its lists.

## Mending stored jobs

These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| The collector works out each list from the jobs | It would decode a week's jobs in every period. The lists exist to spare it that. |
| Backups go by the stored lists | The two would agree, and the logs would still go after a day. |
| Keep all of an old segment's spare blobs for good | A pinned job would keep its inner results for ever, against its owner's quota. |
| Move each old job to a new segment, as a restore does | Its seven days would begin again, and listings would change order. |
| **The leader reads each old segment once, and replaces its file if the lists differ** | Chosen. A later change to the rule needs only a new version. |

Until a segment is mended, the collector keeps its spare objects too, so the mending does not race with their expiry.

A log that has gone already loses its hint in the new record, and a log with no hint is not needed. So backups stop asking for it, and `kiln logs` says that it is no longer stored. To let backups pass over any log that had been collected would have been simpler, and would have hidden the next bug of this kind.

The collector reads a segment's lists a page at a time, and the file may be replaced between two pages. The new file's blocks are therefore numbered on from the old one's, so that a cursor into the old file starts the new one from its beginning.

## What it costs

- A command's output now counts against its owner's quota for seven days, however long it is. A pipeline that passes data through standard output pays for that, and should write files instead.
- After the upgrade, each leader decodes its shard's archived jobs once, in the background, and makes one commit for each segment. This was not timed on a large archive.
- Each pinned job is exported once more by the first backup after the upgrade.
