# The fault harness

**Problem.** The simulation runs the real ledger and leases, but fakes disks, sockets, the store and the
sandbox, and it was written by people who knew the code. The promises also need a test of the shipped binary,
by someone who knows only what is promised. `testing/faults` was written independently, from the design and the
public interface; Kiln's own code was read only after the checkers were done, to sabotage it and to diagnose.
[The guarantees](../docs/guarantees.md) say how to run it.

## Choices

**Cuts are made by relays.** Network namespaces give real TCP behaviour, but need rights that a fresh machine
may not grant. So each node advertises a relay, which holds its bytes back while a cut lasts. At first all relays were in the
harness's process, and searched `/proc` for who had made each connection. A hundred nodes have up to 9,900 connections among them, so
now each relay is a process, and a preloaded library makes each node dial from its own address. A one-way cut is then harsher than a real one,
in which the missing acknowledgements soon stall both directions. What is lost is TCP's own backoff; a run on
several machines covers that.

**A full disk is a file size limit of zero**, set on the running process. It needs no mount, and every write
fails, though with `EFBIG` and not `ENOSPC`. Traces and logs come through pipes, so they go on. One node of each
seeded run also has a store budget of 24 MiB, which it soon fills.

**A result says which attempt made it.** A guest has no randomness, so each attempt draws a nonce from the
jitter of its clocks, and spawns a child with that in its arguments. The traces then tie the nonce to an attempt
and a node. Every output is generated from its nonce, so the checker makes the bytes again and trusts no handle.
A job's result lists all its accepted attempts, which fixes exactly the names that it must have published.

**A later attempt does not make an earlier one a zombie**, since a straggler may have a twin. The load polls each
shard's roster, and an attempt counts as superseded if its node was declared lost while it ran and another
started, or if it was cut off for longer than a lease.

**Only one node's disk is damaged in a seeded run.** That keeps inside the assumptions however slow repair is.
Two scenarios damage every node in turn, waiting for repair in between.

**Sabotage is written into a scratch copy**, not kept behind a feature, so no build of the real sources can
contain it. The price is that an edit to one of six lines in Kiln needs one in `sabotage.rs`, which says so.

## What it found in Kiln

All were late restarts. No run has yet shown a wrong answer, a lost job or a start after a cancel.

| Found by | What happened | Fix |
|---|---|---|
| `zombies_of_a_node_that_only_speaks_never_show` | A node that could send but not hear went on renewing for 3 s, and only then did its leader begin to count 3 s of silence. Its tasks restarted after 7.0 s. | A node falls silent after two unanswered renewals: 4.0 to 4.5 s. |
| Seed 10, 120 s | A leader was cut off. The election took 2.8 s, and the new leader then gave the old one's node the usual 2 s. Its tasks restarted after 5.02 s. | The deposed leader's node gets 1 s. |
| Seed 11, 120 s | A replica's replacement was destroyed as it was being filled. The leader waited 5 s for it, though its node was back and said so. The leader was cut off in that time, and the shard was down for the whole 10.5 s. | The leader asks the newcomer's node, and starts again at once. |

## What was wrong with the harness

- **The first sabotage of the hash check went unnoticed.** Only the harness's client read the corrupt data, and
  it has its own, sound, copy of the check. Now a guest on each node reads it too.
- **That of the fence was noticed only by luck.** Every zombie published, which needs peers, so it was still
  waiting for them when it was told to stop. Leaves with small results that publish nothing get theirs through.
- **That of the permit went unnoticed.** The scenario relied on attempts queued on a node, but a node hands those
  back after 100 ms. Now assignments wait in a paused node's socket, and the cancel is held back.
- **A connection could escape every cut.** A node that connected before the harness had noted its pid was taken
  for a client. That race was seen in one run of three. It is the likely reason why, in seed 11, a leader that
  had been "cut off" kept its heartbeats and was never deposed. A connection of unknown source is now dropped.
- **Three rules were too strict.** A join of a task below the top shows the job's names only once the job has
  ended. A node cut off from one shard's replicas may itself lead another, and then they are the unreachable
  ones. And in seed 20 a second fault left a shard with no quorum, so a cut-off attempt that ended within its
  lease was never superseded, and was rightly accepted later.
- **On two cores the huge job never grew**, since 128 slots of sleepers outran two parents. Its slots now follow
  the core count, and are as before on 32.
- **Two scenarios counted attempts where they meant tasks**, and failed when stragglers' twins arrived.

## Tests that were changed after they failed

A wrong test may only be replaced by one as strict. Each of these was checked independently, against the promises.

| Change | Was the test wrong? | Was the new one as strict? |
|---|---|---|
| Names on a join below the top may differ. | Yes: they appear when the job succeeds. | **No.** It checked nothing of them, so staged names could have shown. Now they must be all the job's, or none while it may still run. |
| A cut from the ledger excuses the replicas too. | Yes, if the node that is cut from them leads a shard. | **No.** It excused them if the node held any replica. Now the record has each change of leader, and the node must have led during the cut. |
| A cut-off attempt that was never superseded may be accepted (seed 20). | Yes: the ledger fences attempts, and clocks do not. | **Nearly.** It missed a replacement that started after the cut had healed. Now any later attempt makes a zombie. |
| Twins are allowed when wall clocks jump. | Yes: a twin is no restart. | **Nearly.** It watched only `step`. Now no task but `straggler` may start again after it has stopped. |
| Cancel scenarios count tasks, not attempts. | Yes. | Yes. The counts are still exact, and each attempt's stop is still checked. |
| The huge cancel's slots follow the cores. | Yes: its set-up could not finish on two. | Yes. The limits, and the size of the job, are as before. |
| Three cancel scenarios have 10 slots, not 4. | Yes; see below. | Yes. More guests must stop. |
| Stops are counted from when a cancel is sent. | It decides only what is counted as seen. | Yes. Deadlines still run from the acknowledgement, and what ended before that cannot be late. |
| The simulation's 90 s became 15 s with no guest at work, and 400 s in all. | For jobs, yes: nothing bounds a backlog, and 17 of 2,400 seeds needed longer. | A stall is caught six times sooner. But the 400 s applied to every wait; all but that for jobs have 90 s again. Slow progress in jobs, short of 400 s, went unseen; now [idle slots are counted](simulation.md#was-the-backlog-kilns-fault). |
| The simulation never moves a node that has lost its disk (seed 2). | In part: it expected progress where Kiln says that it waits for an operator. | **No.** Dropping the fault dropped the checks of safety too. It is back, and an operator vouches. 800 seeds passed, 31 of them with it. |
| `spinning_on_every_slot_*` checks each attempt's fate and counts the guests' starts, not attempts. | Yes. Two shards can give away one slot, and the attempt that is then released unstarted was taken for a lost lease. | Yes. Every node must now run exactly one spinner, too. |
| `attempts_in_flight_*` has the victim's address refuse the leader. | Yes. Once a cancel waited for a probe, the node woke too late to read its assignments, and the start permit's sabotage went unnoticed. | Yes, with the same checks. The sabotage was then caught six times in six. |
| The tests of equal tasks wait for the election that their set-up causes. | Yes. A claim that is made during an election is lost, by design. | Yes. No assertion changed. |
| The simulation counts replacements that never started, and checks replicas' addresses. | It was too lax. | Stricter. |

**The stall with 4 slots hid no bug.** It came back in 2 of 15 runs with 4 slots. In both, the traces show all 32
slots busy, and a victim's four held by tasks that never end. No nap could start there, since a job's
new tasks do not preempt its running ones. The job has eight such tasks, which cannot fill 10 slots.

The same check found two promises with no test. Nothing fuzzed the wire decoder; `testing/fuzz` now does, with
every call and stream, both ways. And the store's test of a failed fsync never reached an fsync; now a seccomp
filter makes the real one fail. Neither found a bug, and each failed when the code under it was broken on purpose.

## Seed 7013

On three nodes it gave up waiting for repair. The record now lists the packs that stay short, and each node's room. Run again
unchanged, it left 1,917 packs short. Every one asked for three copies, and had one on each of n0 and n1. The cramped n2 had 4,096
bytes to spare, which is less than any pack takes. So Kiln was right, and the test asked for the impossible.

The test now first requires a copy of each short pack on every node but the cramped one. With four nodes or more that is the
old rule, since no pack asks for more than three. If any are still short, it restarts that node with room, and then requires that none is.

That second run also found a late restart: 2.31 s after a leader was killed, at a load of about 100. The term rose by two, so
the quick election had failed and a timeout followed. The logs do not show the ballots. But reading found a way: a follower left
out of its rivals any that had *already* begun to campaign, and so could campaign against it. It now stands back, and after
a split vote the best placed tries again at once. Simulated fsyncs of 0 to 98 ms did not bring the split about, so the cause is likely but not proven.

A third run, of 50 s, reported a restart after 13 s, and there the checker was wrong. The killed attempt was a twin. The first attempt
ran on, on another node, until a later fault. Now no restart is due if another attempt runs from before the fault until past its deadline.

## Figures

From development builds on 32 cores that other work kept at a load of 40 to 170.

| | Limit | Worst in the scenarios, but for the misses below |
|---|---|---|
| Acknowledging a cancel of 20,000 descendants | 0.5 s | 0.12 s |
| Stopping on a cut-off node, from the acknowledgement | 10 s | 6.5 s |
| Restart after a kill, of a worker or a leader | 2 s | 1.03 s |
| Restart after silence, of a worker or a leader | 5 s | 4.5 s |

At a load of 120, two scenarios once restarted tasks after 6.0 and 6.1 s. In the one that was examined, a leader
that no fault had touched lost its quorum for 2 s at that moment. The harness has since recorded stalls of the
processors and the disk, and prints them with its verdict. They explain a miss, and never excuse it. At a load of 170, with
two seeded runs and a compiler started beside it, the huge cancel was once acknowledged after 0.58 s, and failed.

## Not covered

- Power loss. A killed process keeps its page cache, so only a run on several machines tests fsync.
- A receipt that goes stale between its making and the commit is met only by chance.
- A seeded run requires that collection and repair ran, and with `--every-kind` trimming, but has no proof that a cache evicted.
- The seed does not fix how processes interleave, so a failure may not repeat. Its record always does.

## The fence's sabotage went unnoticed

At `5c5071c` nothing noticed the lack of the fence in about half the runs. To be noticed, a zombie's result must reach the ledger
before its replacement's does, and only a quiet leaf's can. The traces of a failed run showed that all 90 children had been placed
on the spare, and none on the victim. The checker was not blind: it had nothing to see.

That scenario is unchanged, and the sabotage has a new one, `a_zombies_result_is_refused_even_if_it_comes_first`. It drains the spare
while the leaves are placed, times the cut from their traces, and heals it once they have offered their results. It fails unless
each leaf was on the victim, was replaced while it ran, offered its result within its lease, and had it delivered before the
replacement could end. A later result from the victim proves the delivery, since a shard applies a node's acts in order.

**A wrong guess.** The first version made the leaves jobs of their own, and took a guest's stop for its result. It passed, and
noticed nothing: a job's result is an output, which needs peers however small it is. So the trace now has `offer`.

## The last audit

Done by someone who had written none of Kiln or of the harness. [The audits](audit.md#the-audit-of-594a9ef) have its two
long runs. [The audit before it](audit.md) has its own page.

### The harness, checked again

Nobody had checked what that earlier audit added: `--every-kind`, relays as processes, and excerpts. None of it loosened an older rule.
Under the relays, each node was seen to dial from its own address, so none escapes a cut. Four things could not fail, or hardly.

| Hole | Now |
|---|---|
| At the end each job is joined again. If that join hung, or met an outage for 40 s, it was dropped in silence. So one lost result could have passed. This hole was older. | It is a violation. So is any failed submit, join or cancel once the cluster is well. |
| So was a user that was still stuck in a read, a submit or a cancel. | It fails the run. |
| With `--every-kind` the clock ends the run, and only the faults that had been reached were required. Three would have done, and two kinds could always be missing. | A quarter of the planned steps must take effect. A long run must see all 20 kinds do so. |
| A pack counted as trimmed if it lost any holder, so a drain or a wipe met that requirement. | The node must still be in service, on the same disk, and two copies must be left. |

The rules for drains and SIGTERM had no test that they can fail, and now have.

**The load never failed on purpose**, so nothing checked errors, retries or refusals under faults. It now has:

- tasks that log and publish, fail half the time, and are retried; and cached tasks that fail half the time;
- jobs that fail after all below them has published, and parents that end while a child runs on;
- calls that must be refused, panic, or pass their limit on time;
- chains of nine tasks, submitted twice, and pinned uploads that are read again at the end;
- parents that write each child's input, up to 300 of them, and cancel a child while that is being stored.

With the ledger changed to keep a failed attempt's log, a run of 15 s reported 3 wrong logs. With retries taken out, it reported 23 failed jobs.
The other new rules were seen to fail only on histories made by hand.

Someone else then checked these changes, and found nothing looser, with two exceptions. The new jobs count towards the old least amounts of
work. And a short run might have had no flood of the old sort; since 276a598 the two sorts take turns.

### Fault tests that others changed

| Change | As strict? |
|---|---|
| The fence's sabotage has a new scenario (75e24e5) | Stricter. The old one still runs, and the new one fails if a step of its race does not happen. A separate build without the fence was caught in 3 runs of 3, with 8 zombies accepted each time. |
| `attempts_in_flight_to_a_paused_node_never_start` first runs a job on each shard (d9b90df) | Yes. Only its set-up changed. It does avoid a real delay: a leader that must fetch the module may ask a paused node for it. |
| Floods take turns, and the sabotage no longer runs beside the seeded run (276a598) | Yes. |
| The simulation's fixed seeds have a new name, and it reads snapshots in a new form; the harness is built apart | Yes. No seed, limit or rule changed. |

### Seed 9006

At b14e49d and a load of 300, a task restarted 2.86 s after its node was killed. The record shows that all four leaders called the node
silent, 2.6 to 3.1 s after the kill, and that none saw it crash. Each then acted as it should: the task restarted 0.23 s after its leader's
verdict. The node was not started again until 3.3 s after the kill, though the seed holds that fault for 2.4 s. So the harness was itself still
waiting for the process to end, or damaging its files. The record does not say which, and now notes how long each death takes.

A process's sockets close only when its last thread has exited, and a thread must be scheduled to exit. On one core with nine busy rivals,
a small program with two busy threads was killed four times at each priority:

| The threads' niceness | 0 | 10, as guests had then | 15, as they have now |
|---|---|---|---|
| From the kill until its socket closed, s | 0.02 to 0.04 | 0.06 to 0.33 | 1.09 to 1.18 |

That is the likely cause, and it is not proven. It is not mended either: the low priority is what keeps leases alive on such a machine.
The guarantees now state the assumption. The checker's limit is still 2 s.

### Every run

    kiln-faults run --seed SEED --nodes NODES --shards SHARDS --every-kind --duration TIME

All were release builds. With 40 nodes add `--slots 4`, with 100 `--slots 2`, and with either `--largest-result-bytes 400000`.
The trials had 24 cores, on a machine that other work kept at a load of 35 to 190.

| Kiln at | Seed | Nodes, shards | Time | Faults | Jobs | Verdict |
|---|---|---|---|---|---|---|
| 75e24e5 | 9101 | 8, 2 | 50 s | 16 | 562 | **failed**: the new guest had not declared `clock`, and Kiln rightly denied it |
| 75e24e5 | 9101, with the guest mended | 8, 2 | 50 s | 16 | 414 | held |
| 9d60d7c | 9102 | 40, 4 | 5 min | 83 | 3,556 | **failed**: see below |
| 9d60d7c | 9103, faults from outside | 7, 3 | 55 s | 14 | 337 | held |
| 9220599 | 9102 | 40, 4 | 5 min | 74 | 2,369 | held |
| 54104c0 | 9105 | 100, 4 | 150 s | 41 | 1,527 | held |
| 10017a9 | 9106 | 40, 4 | 4 min | 66 | 2,569 | held |
| 594a9ef, on all 32 cores | 9111 | 100, 4 | 30 min | 509 | 23,985 | held; the slowest drain took 17 s, and the slowest death 0.7 s |

In the first run of seed 9102 a paused node died of SIGHUP, and the three attempts on it were never seen to stop. The shell that had
started the run had exited during that pause. Two `sleep` processes showed the same: only the paused one died. Later runs were started differently.

### On fourteen machines

At 594a9ef. Each had two cores and one node, with `--shards 3 --slots 10 --disk 6GiB --memory 4GiB --set store.repair_delay_ms=1000
--set store.hold_ms=5000 --set store.scrub_pause_ms=10000`. A power loss dropped every write that was not fsynced.

    kiln-faults load --cluster PLAN --out RECORD --duration 990s --seed 9120 --users 10 --largest-result-bytes 1500000
    kiln-faults check RECORD --traces TRACES --timeline TIMELINE --skew 50ms

The timeline came from the machines. Each noted twenty times a second that it ran, and sent every other a datagram ten times a second.
They saw each planned fault, ending within half a second of its schedule, and no other.

Of the power losses of all machines, one came while a replica was cut off, one in the middle of a drain, one with an old disk and one with an
empty one. One cut made two halves, and one three parts. Two of the five drains overlapped, and the slowest took 26 s. All the old and empty
disks, but for the drained ones, were one machine's. No client's call gave an error, and at the end no pack was short of copies.
