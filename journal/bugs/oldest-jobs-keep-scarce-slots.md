# The oldest jobs kept slots that were too few to share

**How it showed.** Six users each had 500 tasks of 400 ms for the only node with a label, which had two slots. A seventh user's task of 20 ms for it waited 7 s, and the next
over 15 s, when the client gave up. One of the six started nothing for 14 s, in which others started 15 tasks each. c72b342 did the same, with a wait of 17 s.

**Cause.** The user with the fewest slots goes first, and ties went to the oldest job. Whoever has just freed their only slot has none, so they tied with those
who had never had one, and won. That lasted as long as their backlog. Nobody could preempt, since one slot is no heavier than another.

**Fix.** A tie goes to whoever has waited longest since their job arrived or they were last given a slot. The seventh user's eight jobs then took 1.7 s at the median
and 2.6 s at most, on a busy machine, where one round of turns is 1.4 s. The cost is that such users' jobs end together, and no longer one after another.
Counting past use would also do, but changes every share, and was not tried.

**Test.** `users_take_turns_at_slots_that_are_too_few_to_share`

**One user's own jobs** tied by age too. A user with nine large jobs and about five slots waited up to 14 s for a small one. If all jobs took turns, a user's thousands of small ones would
all begin before any ended. So only a job with over 16 waiting tasks goes behind its equals when it is served. `one_users_jobs_take_turns_*` failed before. It was not timed on processes.

## Still open

- Turns are kept within each shard, and shards draw lots. So the six users' parts were uneven over 14 s: five started 11 to 13 tasks, and one started two. That one was not traced.
