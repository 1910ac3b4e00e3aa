# A restarted parent is shown what it saw before

**Problem.** Independent testing of de893528 found six ways in which one restart of a parent changed a job's answer. Two branches got each other's children,
a step ran although a user had cancelled it (twice), cancelled workers ran on, two joins disagreed, and a finished child ran again.
A new attempt was meant to repeat the old one, but nothing made it. It heard of ends in another order and read other times, and every cancel was undone by a [renewal](renewals.md).

**What others do.** Temporal keeps a workflow's commands and their results as a history, runs the code again against that, and fails the try if a command differs.
Restate logs the order in which a combinator's promises completed, and seeds its random numbers so that they repeat. Both ask that the code be deterministic. A WebAssembly guest is so already,
but for its waits and its clocks. Kiln cannot fail a mismatch, though, since retries and fresh starts differ on purpose.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| Hash what the parent has heard into each child's id | No branch could get another's child, but a restart would repeat nearly all finished children. |
| Replay ends in the ledger's order, and record nothing | Which ends came in one batch decides the order in which branches are polled, and the ledger does not know it. Nor does it know of timers. |
| Record waits, but not clocks | A child whose argument is the time still gets a new id, and loses its cancel. A parent can read a time that is later than its next child's result. Timeouts would have to be waited out again to keep their order. |
| Record everything, fail on a mismatch, and delete renewals | A retry would repeat the timeout that it failed of. A guest that spins on a clock has no bound. Jobs of format 10, its nodes, recomputations and fresh starts all need new ids still. |
| **Record waits and clocks, let cancels stand, and renew only where the next attempt is not bound** | Built. |

## The design

A parent's *transcript* has each wait's report, each sleep, each reading of the wall and monotonic clocks, and four bytes of each spawn and cancel. The node sends what is new with the next
spawn or cancel. A parent that spawns all its children before it waits sends none, and a leaf has none. A chain costs 15 bytes a child, or about 22 with the `clock` capability.
It is all in the worker, so modules need no new SDK, and the simulation runs the real code.

The next attempt gets the same answers without waiting, so it repeats the cancels too, and those stand. After a lost node, an eviction or a parking, no id changes and nothing runs again.

| The next attempt is not bound if | It then |
|---|---|
| It is a retry or a recomputation | Repeats waits up to its first clock or sleep, and keeps the order of ends after that. Cancels are renewed. |
| The guest has read `processor()` | Repeats all until it does something else. Later cancels are renewed. |
| The guest has read clocks 131,072 times in a row, or past 3 MiB | Keeps the order of ends from there. Later cancels are renewed. |
| It departs before a cancel that stands, or its node is of format 10 | Gives way to one more attempt, for which the cancels are renewed. |
| It makes a fresh start | Has no transcript, and all new children. |

`processor()` stays each attempt's own, since that is what it measures. The fault harness tells attempts apart by it, so its guests and checkers are unchanged, and exercise departures at every restart.

The monotonic clock goes on from the last spawn or cancel, and leaves out the time that the task was down. Counting that would need the time of day, and would make a fault fire timeouts.
That gave wrong measurements, and [was changed](equal-calls.md#the-clock).

**One identity.** A task's seed and a client's cancel both go by its first id. A job of an earlier format keeps its old seeds, or its renewed parents would lose their children.

## A cancelled step that comes back with other arguments

No transcript helps where the arguments must differ, as after a fresh start.

| Option | Why not, or why |
|---|---|
| Go by the step's place among its parent's spawns | Branches spawn in another order, so the cancel would move to another step. |
| Refuse a fresh start below which a client has cancelled | It fails jobs in which the cancelled step is plain to see, and does nothing for retries. |
| **Cancel each new child with the same entrypoint, until the cancelled one has been spawned again** | Built, and [since replaced](lookalikes.md). It is `ledger/lookalikes.rs` at aa6620fc. A child is spared if, but for its handles, it has the arguments of a sibling that was not cancelled. |

So a fresh start can cancel more steps than the user did. They end as `cancelled`, which their parent sees.

## Checks

The simulation's `restarts` scenario has guests whose results say when they ran. No child may begin before a time that its parent knew at the spawn, and no task may run that the accepted
attempt did not spawn. Each fix was switched off in turn, for 24 seeds.

| Switched off | Seeds that failed | How |
|---|---|---|
| Transcripts | 24 | A child began before its spawn, or ran although the accepted attempt had not spawned it. |
| Seeds from first ids | 18 | A task drew other bytes. |
| Lookalikes | 8 | A step started after a client's cancel. |
| Ending renewed witnesses | 5 | A worker ran on after its parent's cancel. |

The simulation has no sweeps and no lost data, and its client cancels no task whose handle is shared. Only the ledger's own tests show those three bugs.
In the older scenarios each plan now has an entrypoint of its own, or all their tasks would be lookalikes.
An independent reader found that less strict, and was right: with one entrypoint again, seeds 9 and 35 of `faults` and seed 9 of `half-working` fail, by an unwanted cancel or a repeated child.
So the rule for lookalikes has traded an undone cancel for a spurious one. [Its replacement](lookalikes.md) passes the original workload.
The check of promise 4 also no longer binds a task that replaces one which had finished before the cancel. Nobody has checked that change independently.

## Left

- A retry, or a parent that has departed, keeps the order of ends but not their order among its timers. A transcript also stops at 6 MiB, which is about 280,000 children that are spawned one by one.
  Equal calls then [run again](equal-calls.md).
- An orphan that never ends keeps its slot until its parent ends, unless the parent cancels a child with its entrypoint. Only a parent that has departed leaves orphans.
