# `kiln why` gave one shard's queue as the cluster's, and blamed other jobs for short tasks

**Found** by independent testing of the reports, on real processes.

**How it showed.** With 18 tasks queued over four shards, it said that a few were. A job of 4,000 tasks that took no time ran alone on a healthy cluster, and was told that its slots "were busy, or were down".

**Cause.** A leader knows only its own queue. And a job was taken to have waited for others whenever its compute did not fill the slots, which that of very short tasks never does.

**Fix.** The count is given as the shard's. To ask every shard would make `kiln why` wait for one that has no leader.
If tasks outnumber the slots and compute for under 100 ms on average, it says so, and that starting them was the limit unless something else had the slots. A job's record cannot tell those two apart.

**Tests.** `the_length_of_a_queue_is_given_as_one_shards` and `the_wait_of_many_short_tasks_is_not_blamed_on_busy_or_absent_nodes`.
