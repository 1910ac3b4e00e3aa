# Overload, stalls and the soak

Three things that a long run of small jobs showed. Unless it says otherwise, each figure is one run on a machine that
others kept at a load average of 50 to 300. So trust the counts and the sizes, and not the milliseconds.

## The collapse

**Problem.** A soak on a starved machine failed 90% of its jobs, and said that a shard had no leader. Eight nodes confined
to two processors do the same in a minute.

    bench/soak.py --seconds 50 --tasks-per-s 30000 --cpus 0-1

**Cause.** Nothing limited submits but each user's 20,000 live jobs, and the soak has 100 users. The control thread outranks
guests, so taking a job in came before running one. Every waiting job also kept a call open, and a connection carries 16,384.
The rest timed out behind those and were sent again. So "no leader in reach" was mostly a leader that had not got round to the
call. Reigns did end too, 49 times, but they were soon replaced.

The log's watchdog, snapshots and the depth of the actor's inbox were suspects. No replica stopped, and the cure touched none of them.

| Option | |
|---|---|
| Refuse past a fixed number of live jobs | A small number refuses a farm that is only full of long tasks. A large one is minutes of backlog. |
| Refuse when jobs have queued for too long | Queueing for hours is right when the slots are busy. |
| Refuse when the leader's ticks are late | It outranks guests, so they starve while it is still on time. |
| **Past 1,000 live jobs more than the slots, let one in as one ends, and otherwise only 100 a second** | It needs no verdict on why the shard is full. The studio's whole load is 83 tasks a second. |

Those were weighed by argument, and only the last was built (`shard/leader/admission/`). Users take turns, so one's flood costs another a
tick. A client keeps at most 256 submits on their way to a shard (`client/window.rs`), and the rest wait where they cost the
cluster nothing. The newest of those goes first: in order of arrival, every submit would wait for nearly the whole timeout.

| 300,000 jobs in 50 s, on two processors | Right | Refused | Failed | Reigns ended | Largest node, MB |
|---|---|---|---|---|---|
| Before | 1,729 | | 298,271 | 49 | 1,301 |
| After | 43,393 | 256,607 | 0 | 0 | 300 |
| After, 166,000 in 100 s on one processor | 63,904 | 102,096 | 0 | 0 | 232 |

After 20 s of that flood, the same client went on at 50 jobs a second. Those took a median of 1.3 to 1.7 s while its waiting submits
were worked off, which took 47 s, and 11 to 41 ms from then on. None of them was refused.

**Left.** A shard that finished under 100 jobs a second still gained jobs, until [the next change](#a-backlog-that-outlasts-the-flood). Jobs that are in already may grow to each
user's limit. A burst of thousands of long jobs at once, which used to be accepted, now goes in at 100 a second, and what is left at the
timeout is refused. The replay submits those again. Overload by a slow disk was not tried.

## A backlog that outlasts the flood

**Problem.** A shard always admitted 100 jobs a second, even if it ended 30. So a flood of short jobs left minutes of backlog. But a farm that is full of long tasks must go on queueing them.

| Option | |
|---|---|
| Stop the trickle whenever jobs end | A batch of long jobs would be refused because other users' small jobs end. |
| **Stop it while the jobs of the users who wait keep ending** | Those users get in soon by waiting. Past its limit the shard admits one job for four that end, and its limit is half a second's work. |
| Admit the newest submit first | A flood would starve a modest user. |
| **Alternate between the newest and each user's turn** | Clients try for a minute after a flood, so a submit says how long it has waited. |

    bench/soak.py --nodes 4 --slots 6 --compute sleep --cpu-ms 100 --tasks-per-s 3000 --seconds 600 --calm-seconds 40

That is ten times what the slots can do. Each row is one run, at a load average of 150 to 270, in which the farm ended only 13 to 75 jobs a second. Every answer was right.

| | The flood, s | Largest node, MB | p99 of jobs that came 10 to 15 s after it; 35 to 40 s after, s |
|---|---|---|---|
| Before | 100 | 365, still rising when admissions ended | 561; 535 |
| 000afa55 | 600 | Level at 300 to 333 | **49; 25** |

**The second row still misses the 10 s.** Its latency rose again after the flood. By the code, the limit went back to 1,000 jobs whenever no task was waiting, and every waiting submit came in at once. Since f1a6beb7 only a few are let in at such a moment.

**The one run of f1a6beb7 was far worse, so the target is missed.** It was an unoptimised build, at a load average of 150 to 390, with tasks of 200 ms and half the rate, for 240 s. It admitted 11,964 jobs and ended about 12 a second. Memory rose from 253 to 398 MB, and later jobs' p99 was 11 minutes.
The likely cause is that a thousand live jobs share the slots evenly, so for long stretches hardly any *job* ends, though tasks do. The shard is then not turning over, and admits 100 a second again. Next to try: count the waiting users' *tasks* that end, and finish older jobs first.

On a simulated clock, with jobs of one task, a new job takes under 3 s while a hundred users' stale submits wait (`crates/shard/tests/shard/overload.rs`).

### When tasks end and jobs do not

That guess can be shown on a simulated clock, though not with the soak's jobs of five tasks, which go in order and keep ending. Jobs of twenty take turns at the slots. A hundred users then had 1,510 admitted after 5 s and 2,510 after 15 s, with none ending.
Now, while waiting users' tasks keep ending, the 100 places a second go only to users with no live job. The same test then admits under 50 in those ten seconds, and another user gets in at once.

    bench/soak.py --nodes 4 --slots 6 --compute sleep --cpu-ms 200 --tasks-per-s 1500 --seconds 240 --calm-seconds 40

That is the workload which had left 11 minutes. It ran once, optimised, at a load average of 140 to 330. Every answer was right, and the largest node stayed at 164 to 181 MB. Admitted jobs' p99 fell from 89 s to 7 s within two minutes of the flood's start.
**From the first five seconds after the flood, new jobs took a median of 2.0 s and at most 5.1 s,** while the stale submits were still being worked off. The earlier run was unoptimised, so this does not show that the change is what cured it.

**Left.** The first 1,000 jobs of a flood are admitted as before, so a short flood leaves that backlog: 18 s for a job that came 10 s after a flood of 30 s, on a simulated clock. A shard whose waiting users end under five tasks a second still gains jobs, up to 50,000.

## Healthy nodes taken for lost

**Problem.** [Ten minutes of overload](slowest-jobs.md#ten-minutes-on-four-core-machines) made leaders declare healthy nodes lost. So does this, on six processors:

    bench/soak.py --nodes 100 --slots 60 --shards 4 --cpus 0-5 --seconds 20 --tasks-per-s 30000 --replay-flag=--timeout=10s

**The cause seen here is a priority inversion.** Control threads slept on a futex for 1.2 to 2 s. Of eight that a debugger caught, seven waited for the lock on
the guests' run queue, and one for the worker's state. Guests' threads take both at a low priority, and on a saturated machine wait seconds for a processor.
The mutex woke its waiters one at a time, so a session also waited for every guest ahead of it. Where that thread led a shard, Raft stalled with it.

| Option | |
|---|---|
| Priority inheritance | Not built. Linux lends only real-time priorities, and an unprivileged process cannot take back a niceness. |
| A watchdog thread that vouches for a stalled node | Not built. It hides the stall, and stops and elections would still wait. |
| **A run queue with no lock** (`sandbox/threads.rs`); **waiters that poll, and wake-ups after unlocking** (`worker/state/lock.rs`) | A session waits only for a thread that holds the state's lock. |
| **A thread for a node's sessions** (`node/process/mod.rs`) | A saturated leader cannot silence its own node, and a guest cannot stall Raft through those locks. |

Reading the detector showed two more ways, which were not seen in these runs. A node that waited for its welcome or its grant sent nothing, and was timed all the same.
And a tick judged deadlines before it read the renewals in the inbox. Both are mended, and the first has a test. No lease, permit or limit on silence changed.

**Where jobs waited.** The 50 s was mostly the wait *for* admission, which a client keeps up until its timeout of 60 s. The soak now also reports `accepted_p99_ms`, which leaves that out.
The median of 7.3 s matches the queue inside: 2,500 live jobs a shard, at 335 a second. That limit assumes that jobs fill slots, which small ones never do.

| Option | |
|---|---|
| At most 200 live jobs that were admitted in the last second (`5f5b403`) | It lets 200 a second in whatever happens, and the accepted p99 was still 7.5 to 9 s. It would also hold back longer jobs beside free slots. |
| **While a shard ends 50 jobs a second, 200 more than its part of the slots in use** | Jobs that take slots raise the limit themselves. |

These ran in turn, on processors whose host was busy with other builds. Every answer was right. The last row had the replicas' nodes confined to one processor, and the rest to five.

| | Nodes lost | Median, s | p99, s | Accepted p99, s | Jobs finished |
|---|---|---|---|---|---|
| The command above, at `ad82dd6` | 7, 4 | 6.7, 7.5 | 14.6, 14.5 | Not reported | 41,509, 43,719 |
| Now | 0, 0 | 3.1, 3.8 | 11.7, 11.4 | 3.6, 5.2 | **29,960, 30,832** |
| 160 nodes and one shard: before; now | 0; 0 | 3.6; 1.2 | 11.4; 10.3 | 1.4 | 36,399; 37,231 |
| 140 nodes and two starved shards: before; now | 10; 0 | 9.1; 3.4 | 20.2; 12.5 | 3.7 | 27,786; **22,738** |

**The shorter queue costs throughput under overload.** Part of the difference is the old queue, which was worked off after the last submit. But in the first two rows a finished job
also cost a fifth more processor time, probably because batches are smaller.

**Left.** A guest that is preempted while it holds the state's lock still stalls its node's sessions. The inversion has no deterministic test. The ten minutes on
separate machines were not run again, so it is not proven that those 860 losses had this cause.

## Stalls at each snapshot

**Problem.** Ten minutes of small jobs had a p99 of 394 ms. A trial build logged each poll of the control thread that took over
20 ms, and each slow write. Nearly all that were long by the thread's own clock came within a second or two of a snapshot.

| What | At 160 to 240 MB | Now |
|---|---|---|
| The log was written afresh after the snapshot. Its tail was encoded on the control thread, and the old file was closed there, which frees its pages and blocks. Appends waited. | 119 to 398 ms | Both are on the disk's thread: 18 to 43 ms |
| The snapshot's buffer and the trimmed entries were freed at once. Soon after, some unrelated task would stall, which we put down to the allocator handing the pages back. | 56 to 96 ms | A snapshot is encoded straight to its file, and entries are freed at 50 MB/s. Not seen again. |
| Every replica had the same threshold, so a quorum stalled together. | | Each has its own |

The first guesses were wrong: copying the state for a snapshot, and fsyncs that queue behind it, did not stand out.
Collection's scan also held the leader for 10,000 tasks at a time, and now for 1,000.

**That was not what makes the p99 on 1,000 nodes, which is still a miss.** Those stalls were found on eight nodes and one shard. The same
trial build then ran `bench/soak.py --profile thousand --seconds 240` once, on a quiet machine. Every answer was right. The
median was 17 ms, **the p99 487 ms** and the worst 1.5 s, with 1.7 ms of processor time a task.

- 3.5% of the jobs took over 100 ms. A quarter of those were in the first five seconds, on cold nodes. Most of the rest came in about
  thirty bursts of a second or two, many with no snapshot near.
- No poll of a shard's actor took over 33 ms, none of Raft's over 54, and only nine appends over 40. No reign ended, and the client kept time.
- Workers' sessions had 532 polls of over 20 ms, the longest 304 ms, and used 24 ms of processor time in all of them. So they were blocked, or
  not being run. Guests' threads ran for 573 s and were kept waiting for 795 s, though the machine was only about half busy.

The likeliest cause is that guests' threads, at their low priority, are left waiting behind control threads, at times while they hold a lock that
their session needs. That was [later seen under overload](#healthy-nodes-taken-for-lost).

**On separate machines it is a miss too, and there the bottleneck is the leaders.** The same 1,000 nodes ran at `594a9ef` on ten eight-core
virtual machines, with the client on an eleventh, for 603 s, once. Every answer was right. The median was 42 ms, **the p99 154 ms** and the worst
350 ms. By tenths the p99 was 60, 70, 69, 96, 110, 86, 125, 177, 175 and 171 ms. Each of the four leaders' control threads had run for 453 to
516 s, which is three quarters of the time or more. Why the p99 rose was not traced. Collection scans every retained job on those
same threads, and that work grows until the limits are reached. Next to try: eight shards, and a scan that skips jobs with no stored object.

## Memory

**Problem.** The largest node reached 1.6 GB: the state as structs, the log since the last snapshot, and the snapshot's buffer.

The buffer is gone, as above. A finished job of up to 32 tasks is now *sealed*: kept as its encoding, and decoded for whoever asks.
Large jobs stay as they were, since a rebuild looks their tasks up one at a time. Lower limits would have levelled off sooner, but they
are also how far back a rebuild can reuse, so they stayed. Bare jobs had no bound on their weight, and now have 1 GiB.

    bench/soak.py --shards 1 --tasks-per-s 6000 --seconds 417

| Million tasks on one shard | 0.25 | 0.5 | 0.75 | 1 | 1.25 | 1.5 | 1.75 | 2 | 2.25 | 2.5 |
|---|---|---|---|---|---|---|---|---|---|---|
| Largest node, MB | 234 | 424 | 585 | 780 | 856 | 840 | 882 | 834 | 908 | 891 |
| Largest ledger on disk, MB | 91 | 381 | 468 | 400 | 743 | 575 | 703 | 601 | 637 | 782 |

It levels off at about 1.2 million tasks a shard, where the limits on jobs, results and the index are all reached. That is 2.4 million
on two shards, and nearly 5 million on four. Over the first 1.2 million the peak was 1,316 MB before and 758 MB after. The ledger on disk is
no smaller. It is a snapshot, a log of up to the same size, and for a second or so the next snapshot.

The whole soak at `594a9ef`, on eight nodes and two shards, on each of three eight-core virtual machines. Every answer was right.

    bench/soak.py --profile box --tasks-per-s 5000 --seconds 1000

| Million tasks | 0.5 | 1 | 2 | 2.5 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|---|
| Largest node, MB | 268, 264, 271 | 411, 409, 395 | 657, 679, 680 | 798, 804, 764 | 806, 768, 808 | 835, 766, 857 | 842, 835, 854 |
| Largest ledger, MB | 180, 198, 156 | 243, 241, 336 | 599, 635, 532 | 788, 792, 587 | 760, 754, 701 | 911, 875, 871 | 814, 862, 631 |
| p99, ms | 536, 466, 545 | 44, 37, 62 | 39, 37, 56 | 34, 31, 42 | 39, 37, 57 | 31, 38, 58 | 33, 30, 59 |

Forgetting a sealed job means decoding it, so a day's expiry now goes 200 jobs at a tick and not all at once.

**Left.** The log since the last snapshot is still in memory, and is about a third of the total.
