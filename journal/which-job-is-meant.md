# Choosing a job with no clock

## The problem

[Ranks](job-search.md#which-job-is-the-latest) had replaced times of day for names, but clocks still decided in three places: [whether an unreadable job could be the latest](bugs/cancel-by-name-hits-an-older-job.md), [the next rank during an outage](bugs/name-means-an-older-job-after-an-outage.md), and [a command with no argument](bugs/no-argument-picks-a-job-by-the-clock.md).

## Unreadable records

These were compared on paper.

| Option | Why not |
|---|---|
| Fail whenever a segment that may have the user's jobs is unreadable | One segment that is lost for good would stop that user's named submits for a week. |
| Keep each name's latest job in the ledger | Names are unbounded, and deleting the latest needs the one before it. |
| **Keep each segment's highest rank in the ledger** | It costs 16 bytes a segment. |

A lookup fails if an unreadable segment's highest rank reaches the best that it has read, and a new job takes a rank above both. So a submit goes on during the outage, and its name works at once.
The highest rank may be another name's, so a lookup can fail although its answer was right. Ranks still start from the time of day, which keeps that rare and can no longer make an answer wrong.

A segment of format 13 has no highest rank. While one is unreadable, the names of the users who may have jobs in it fail, for submits too, until it expires or an operator deletes its jobs.

## No argument

Only the machine's own list of submits decides. A rank for every job was rejected earlier, since each submit would wait for every shard's leader. The price is that a user with several jobs must name one on a machine that has submitted none, and that a later job from another machine is not the default.
