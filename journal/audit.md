# The first long audit

Done by someone who had written none of Kiln. A later audit replaced it: see [the guarantees](../docs/guarantees.md#the-last-audit)
and [its history](faults.md#the-last-audit).

## The two long runs

| | One machine | Separate machines |
|---|---|---|
| Commit | 54ad471 | a7f5cb7 |
| Nodes, shards | 100, 4 | 12, on 12 virtual machines; 3 |
| Seed, minutes | 9011, 30 | 9020, 15.5 |
| Faults | 438, of all 20 kinds: kills of one node and of all, pauses, cuts, SIGTERMs, and disks that were wiped, old, corrupt, full, failing or hung. In 18 drains, 36 nodes were emptied and wiped. | 41: 7 power losses of all machines at once and 10 of one, with 3 old and 3 empty disks among them; 13 cuts of up to 55 s, 6 of them one-way; 7 pauses; 4 SIGTERMs |
| 1. Durable join | 58,219 repeated joins; 15,489 reads while a node was dead; 458 packs seen collected and 2,862 trimmed | 47,458 repeated joins; 6,757 reads while a node was dead; 413 packs seen collected and 6,744 trimmed |
| 2. One attempt | 87,046 accepted attempts, 14,124 of them reused; 200,508 names; 46 zombies; 1,948 twins | 64,856 accepted attempts, 13,045 of them reused; 140,271 names; 67 zombies; 1,826 twins |
| 3. True bytes | 235,149 reads by clients, and every guest's | 189,448 reads by clients, and every guest's |
| 4. Bounded cancel | 2,375 cancels by clients and 6,469 by guests; slowest stop 0.34 s in reach, 4.5 s out of reach | 1,990 cancels by clients and 5,396 by guests; slowest stop 0.04 s in reach, 9.6 s out of reach |
| 5. Nothing lost | 11,411 jobs; of the 14 restarts that were judged, the slowest took 0.05 s after SIGTERM, 0.25 s after a kill, 4.0 s after silence | 9,980 jobs; slowest restart 0.05 s after SIGTERM, 3.1 s after power loss, 3.5 s after other silence |
| Violations | none | none |

**Neither was the last commit.** 54ad471 adds only the holding back of large jobs on a crowded machine, and lower priorities for guests
and the store. 3d86b94 then changed how a slow fsync of a result is judged. On it ran only four shorter runs on one machine, with 3 to 24 nodes:
18 minutes, 285 faults and 8,663 jobs in all, and every promise held. 5c5071c, which changes how users' shares are counted, came later, and had one run of a minute, which held.

**Found and fixed**

| Promise | What was wrong | Found by | Test |
|---|---|---|---|
| 1 | Trimming could count on a copy that was being drained, and leave a pack one copy short. | reading | store `no_copy_is_trimmed_on_the_strength_of_one_that_is_being_drained` |
| 1, drains | `drain` and `remove` took a node that was between sessions for one that is down. `remove` could then revoke a live node, and `drain` skip its wait for the last packs. | a new user's trial | cli `a_drained_node_gets_no_work_*`, for `remove` only |
| drains | Draining two of seven nodes took over 75 s, at a load of 200 or more. A drain now copies 32 packs at once in each shard, not 8. | seed 9005 | the same seed then held, with a drain of 42 s |

**Failed, and not cleared.** Both were at a load of about 300 on 32 cores.

- Promise 5, seed 9006: one task restarted 2.86 s after a kill, where 2 s is promised. No leader saw the node's sockets close, so all
  waited for silence. Probably the starved process was slow to die.
- Three of the scenarios. A cancel took 1.2 s to acknowledge, where 0.5 s is required. With no fault, a node was suspected in one, and two
  attempts were given up before they had started in another.

No run gave wrong bytes, changed a result, showed a superseded attempt, started a cancelled task or lost a job.

## What the harness lacked

| Gap | Now |
|---|---|
| Guests read 64 KiB at a time from a blob of 3 MiB, so no read was ever an excerpt. | One user uploads a blob of over 8 MiB every 30 s, and has tasks read short pieces. With one bit of each excerpt flipped on purpose, a run of 20 s reported 27 wrong reads. |
| No drain, SIGTERM or failing disk under the mixed load. | `--every-kind`. It is a flag so that older seeds keep their faults. Two drained nodes, one of them a leader, are wiped at the same moment, and no failed read is excused for it. |
| Nothing showed that trimming ran. | A page of the catalog is sampled every 2 s. With `--every-kind`, packs must be seen to be trimmed and collected. |
| Only the newest 2,000 jobs were joined and read at the end. | All are, with the same time for each 2,000. |
| Among 100 nodes a fault would seldom hit a replica. | Half of those that choose a node go to the first 16. |
| One process relayed every connection. | [One for each node](faults.md#choices). |

## Every run

    kiln-faults run --seed SEED --nodes NODES --shards SHARDS --every-kind --duration TIME

With 100 nodes add `--slots 2`, so that the flood does fill them, with 24 `--slots 6`, and with 12, or seed 9015, `--slots 10`. Seeds 9003, 9011 and 9014 had
`--largest-result-bytes` of 600,000, 400,000 and 1,000,000, to fit on the disk. Other work kept the 32 cores at a load of 100 to 340.

| Commit | Seed | Nodes, shards | Time | Faults | Jobs | Verdict |
|---|---|---|---|---|---|---|
| 74c7528, with trimming's fix | 9001 | 100, 4 | 3 min | 59 | 1,657 | held |
| the same | 9002 | 8, 2 | 2 min | 36 | 1,036 | held |
| b14e49d | 9003 | 100, 4 | 15 min | 189 | 3,346 | held |
| b14e49d | 9004 | 6, 3 | 200 s | 52 | 688 | held |
| b14e49d | 9005 | 7, 1 | 200 s | 19 | 394 | **failed**: a drain took over 75 s |
| b14e49d | 9005, to see why | 7, 1 | 200 s | 32 | 1,035 | **failed** again: 3,068 packs moved steadily, at about 25 a second |
| b14e49d | 9006 | 10, 4 | 200 s | 48 | 1,042 | **failed**: a restart took 2.86 s |
| a7f5cb7 | 9010 | 100, 4 | 1 min | | | stopped unjudged, to start again on a newer commit |
| 54ad471 | 9011 | 100, 4 | 30 min | 438 | 11,411 | held; the slowest drain took 41 s |
| 3d86b94 | 9005, after the fix | 7, 1 | 200 s | 47 | 1,875 | held |
| 3d86b94 | 9012 | 12, 3 | 5 min | 87 | 2,493 | held |
| 3d86b94 | 9013, without `--every-kind` | 3, 2 | 90 s | 31 | 424 | held |
| 3d86b94 | 9014 | 24, 4 | 8 min | 120 | 3,871 | held |
| 5c5071c | 9015 | 10, 3 | 1 min | 13 | 394 | held |

The load differed between the runs of seed 9005, so they do not measure what the fix gained. No promise bounds a drain: 75 s is the
harness's limit for any wait. The scenarios were run once, at b14e49d and a load of 340, and three failed: `a_huge_job_is_cancelled_while_it_spawns`,
`zombies_of_a_cut_off_node_never_show` and `wall_clock_jumps_change_nothing`.

The audit before this one, at 699da7b and 4e06722, had six runs of 90 s. Five held, and the sixth was [seed 7013](faults.md#seed-7013).

## On twelve machines

Each had two cores and one node, with `--shards 3 --slots 10 --disk 6GiB --set store.repair_delay_ms=1000 --set store.hold_ms=5000
--set store.scrub_pause_ms=10000`. A power loss dropped every write that was not fsynced. Cuts kept the client away too.

    kiln-faults load --cluster PLAN --out RECORD --duration 930s --seed 9020 --users 10 --largest-result-bytes 1500000

The timeline came from the machines: each noted twenty times a second that it ran, and dialled every other ten times a second. No cut
outlasted its schedule by a second. Those dials also failed for under a second at each power loss of one machine, and twice for no known reason. Such
entries only excuse things, so the figures are from a second check without them, and both held.

One power loss of all came while a replica was cut off, and two brought one machine back with an old or an empty disk. Two drains
were planned, but the script gave them the wrong folder, so no node was drained here.

In four of ten power losses of one machine, a task took 2.2 to 3.1 s to restart. A leader that gets no reset has only silence to go by.

## Fault tests that others changed

Checked independently, from 1aa3b02 on.

| Change | As strict? |
|---|---|
| Repair at the end of a seeded run (seed 7013) | Yes. With four nodes or more the rule is the same. With three, every pack must still end with all its copies, before the last reads. |
| No restart is due while a twin runs on | Yes. The twin must be on another node, and run from before the fault until past the deadline. A zombie could pass for one only beside a second fault, when no deadline is judged anyway. |
| A failing or hung disk does not make a node unreachable | Yes: its guests must stop in 2 s, not 10. |
| Scenarios ask for three replicas | Yes, they are as they were. But so only one of them, and the seeded runs, test the four that a farm now has. |
| The simulation has three, four or five replicas, counts idle slots, and ends with one of four away | Stricter. But it draws its numbers differently, so the seeds that found bugs no longer replay the histories that found them. |
| The simulation's client is made on the simulated clock | Yes. No check changed. |
| The store's test of other bytes under a pack's id | It moved to `forgery`. |

This audit's own changes to the harness [were checked later](faults.md#the-harness-checked-again).
