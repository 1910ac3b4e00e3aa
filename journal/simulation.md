# Deterministic simulation

**Problem.** The promises fail, if they do, when several faults meet within a few milliseconds. Tests of real
processes meet that rarely and cannot repeat it.

`testing/sim` runs the real net, consensus, ledger, placement, shard and worker crates on simulated time. Fake guests
spawn, join, cancel, publish, sleep and fail, with a different output on every attempt. A seed picks 3 to 6 nodes,
one or two shards and a set of faults; runs 30 s of jobs under them; heals; and then cuts all power and joins every
task again. The store, the sandbox, TLS and clock drift are not simulated, so neither is promise 3, nor the part of
promise 1 about stored bytes.

    cargo test -p kiln-sim                                   # 60 to 200 seeds, and those below
    cargo run -p kiln-sim -- --count 10000                   # about 0.9 s of one core each
    cargo run -p kiln-sim -- --seed 4708 --log kiln=debug    # replay one

Drains, forced recoveries, copies and aimed faults are [in two more scenarios](simulating-changes.md).

## Why not turmoil

The plan was turmoil 0.7.2, under which openraft had already run. From its source: it cannot pause a host, and a
node that wakes from a pause is the hardest case for leases. A connection across its partitions is *refused*, which
Kiln rightly takes to mean that the process is dead. And its partitions drop TCP segments for good, where TCP would
send them again. So the simulation keeps turmoil's idea, a paused Tokio runtime for each process, with about 400
lines of its own for processes and connections. A pause is a runtime that is not run.

Replay needs `--cfg tokio_unstable` to seed Tokio, and openraft's `DeterministicRng`. It does not need a process for
each seed, as the first experiments did. A test compares a hash of every byte delivered, and when, across two runs.
A seed replays only on the same commit: a change to any message's timing gives it another history. So a kept seed
soon stops meeting its bug, and most have a directed test as well.

On a very busy machine that test failed twice in 39 runs, because two runs of a seed differed. Tokio's task ids were a wrong
guess. Keeping every delivery of hundreds of runs, and printing the first that differed, showed a client's ping 6 ms early.
The client's `Network` was made just before its runtime, so the origin of its ticks came from the real clock, and a thread
that was descheduled between the two moved them. It is now made inside.

## What it found

| Seed | Bug | Fix | Also held by |
|---|---|---|---|
| 5, 6, 9 | A node spun for ever. Two jobs of one user had standings of different ages, so the preempted guest outranked its preemptor and got the slot straight back. | A user's jobs share the latest figures. | 18 of the first 60 seeds |
| 46 | A damaged replica that had been replaced elsewhere stayed on its disk. | It asks, and erases itself. | a directed test |
| 2 | A node moved and lost its disk, and then the others restarted and waited for it. | At first the simulation had an operator vouch in that case. [It has since been fixed](bugs/k15-moved-and-wiped-node-stops-shard.md), and that is gone. | |
| 1 | Replay was not exact: a deposed leader answered its waiting clients in a hash map's order. | An ordered map. | the replay test |
| 4708 | After power loss, an old disk that named two replaced peers made the sound replicas think that most disks were lost. | Only the newest membership is counted. | a directed test |
| 6314 | After power loss a learner had the longest log. It became everyone's floor, so nobody could campaign. | Learners' logs are left out of the floor. | a unit test |
| 10873, 11024 | A replaced replica kept asking a leader that had moved at its old address, and never learnt to erase itself. | It asks at the log's address too. | |
| 20152 | A replaced replica whose old peers had all been replaced too never learnt of it, and kept a damaged one from erasing itself. The shard was sound. | After 10 s without a leader it asks its configured contacts. | |

None of them gave a wrong answer. The simulation has changed since, so these seeds now give other histories. Only the
last column guards against each bug.

## The long run

Seeds 0 to 9,999 took 15 minutes on 12 cores of a busy machine. All passed but 6314. Between them: 246,353 jobs,
1,469,559 attempts, 254,214 acknowledged cancels, 76,990 reigns, about 12,000 of each fault and about 6,400 of each
kind of bad disk. After the last fixes above, and with one more fault added, seeds 10,000 to 11,499 all passed.

At `699da7b`, seeds 20,000 to 29,999 passed but for 20152. With that fixed, 20,000 to 39,999 all passed.

## Making rare failures come sooner

An audit's seeds failed about once in 100,000. So a scratch build, which is not kept, biased the faults towards those failures and printed near misses.
It ran on five commits, from just before eb34f87 landed to 886dfd5. All have the [present rule for cancels](leases.md#a-node-that-is-in-reach-and-has-no-session). No seed failed.

| Faults | Seeds | Wasted 8 s or more | The most, where 15 s fails |
|---|---|---|---|
| As usual | 35,500, of which 13,000 at 886dfd5 | 18 | 11.6 s |
| Twice as often, and mostly kills, pauses, resets and slow fsyncs; cancels on any node | 21,500 | 34 | 11.9 s |
| Twice as often for half as long, with more kills and moves | 12,000 | none | |
| Slow fsyncs on every node at once, long guests and many cancels | 3,500 | 4 in this row and the next | 10.5 s |
| The same, with fsyncs of 1.2 to 2 s that begin just as the leaders die or a node's connections break | 17,000, of which 8,000 at 886dfd5 | | |

**Only the last bias was shown to work.** A build that waits only for permits, as Kiln did before 723199f, broke promise 4 in 4 of its 1,500 seeds, and in none of 1,000 with the bias before it.
With the present rule, the slowest stop in reach came 0.4 s after its acknowledgement. The code of 723199f was tried only with the first bias, and passed its 1,500 seeds.

Sixteen of the seeds that wasted most were read. One, with 8.4 s, was not explained. The rest had three causes:

- **A node that had moved, and so was told of no leader.** It asked one contact every 4 s, and its own old address used up a turn. Seed 3405505 left it idle for 8 s.
  Since 933c6ee a refusal costs no turn. One gap between searches remains, which was 6 s in the worst seed seen.
- **A crash loop's quarantine,** in most of them. It lasts 10 s by design, and the check counts it as waste.
- **Probably the [wait beside a slow node](leaders.md#waiting-beside-a-node-that-is-only-taken-for-slow),** in one. Each of two shards allows 4 s.

A quarantine and such a wait in one seed could pass 15 s. None was seen, and the check is unchanged.

## Can the checks fail?

Each part was broken in a scratch build.

| Broken | Seeds that caught it | As |
|---|---|---|
| The ledger takes a fenced attempt's result | 9 of 200 | a replaced attempt was accepted |
| The start permit lasts as long as the lease | 22 of 300 | a start after the acknowledgement |
| A cancel is acknowledged at commit | 13 of 300 | the same |
| The lease never lapses | 13 of 300 | a stop later than 10 s |
| A lost node's tasks are not restarted | 55 of 60 | a job never finished |
| A zombie's cancel is inherited | 38 of 60 | an unwanted cancel |
| Every staged name is published | 47 of 60 | wrong outputs |
| A restarted parent does not reattach | 57 of 60 | a repeated child |
| A restarted replica takes no floor | 8 of 300 | replicas' logs differ |
| An append is acknowledged before its fsync | 44 of 200 | the same |
| A leader grants without confirming | **0 of 300** | |

The last is probably hidden because a cut-off leader gives up after 2 s, about when its successor is elected. A
directed test in `consensus` holds `confirm` itself, and one in `shard` that no grant goes out without it.

## Wrong guesses

- Faults at random moments were too gentle. The fence, the permit and the lease could each be broken and 100 seeds
  still passed. Now guests linger on troubled nodes, the client cancels just those tasks, and two faults are staged:
  an old disk beside a dead leader and a lagging peer, and power loss amid slow fsyncs.
- "Every job finishes within 90 s of healing" failed 17 of 2,400 seeds that were only working through a backlog on a
  few slots. The limit is now 15 s in which no guest is at work, and 400 s in all. Other waits keep 90 s in all.

## Was the backlog Kiln's fault?

The longer limit could have hidden slowness. The seeds that missed the old one no longer replay, so 600 others (1,000 to 1,599)
were run with the time after healing sorted by what the slots were doing (`--log kiln_sim::backlog=info`).

| Seed | Seconds in all | Every slot at work | A slot idle while a task waited for a node | Idle while another node had too many | Nothing to run |
|---|---|---|---|---|---|
| 1517, the only one over 90 s | 101.5 | 84.6 | 2.3 | 0.1 | 14.5 |
| 1435, the next | 88.2 | 75.6 | 4.0 | 0.0 | 8.6 |
| 1128, the most idle with tasks waiting | 70.3 | 60.9 | 5.0 | 0.0 | 4.4 |
| 1082, the most uneven | 35.5 | 8.9 | 0.9 | 14.8 | 10.9 |

So the slow seeds are slow for lack of slots. The queue is sampled every 100 ms, which overstates the fourth column. A seed now fails if that
column passes 15 s. The fifth is a real cost that is left: a guest that has started cannot move to an idle node.
