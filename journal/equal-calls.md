# Equal calls that may have changed places run again

**Problem.** [A transcript](transcripts.md) keeps a parent's equal calls in order. But a retry, a reader of `processor()`, a parent whose transcript is full, and one from format 10 are not bound by one.
Their branches could get each other's children, as an upgrade did in 3 runs of 3.

## Options

| Option | Why not, or why |
|---|---|
| Make up a transcript at the upgrade, from the order of ends | It is a guess, since the ledger knows neither timers nor which ends came together. It does nothing for retries. |
| Run all the children of such an attempt again | It breaks the promise that a restarted parent repeats no finished child. |
| Run all its equal calls again | A lone call may get its twin only later. A thousand equal samples that were spawned together would run twice for nothing. |
| Compare all that the attempts have heard | One other child, long before, would make every later call differ. |
| **Compare what last woke the parent** | Built. |

Only the last was built. The others were weighed by reasoning.

## The design

Each spawn carries its *cause*: a hash of the last ends that the parent heard of, and of the timers since. The ledger needs to know nothing of why an attempt differs.
A child is a guess if it is claimed with another cause than it was spawned with. Format 10 has no causes, so its children are all guesses, unless nothing that the parent has seen could have been otherwise.

A lone guess is kept, as the documents promise. So are guesses that were all spawned at one moment, and cached calls, which may share a result anyway.
Any other pair ends the attempt, and those children get new ids. If a client has cancelled one of them, the job fails.

Renewing one kind of call changes the times that the next attempt reads, and so can mix up another kind, and back. So after eight mix-ups in a row, all the children that could be guesses are renewed.
After 64 in all, the job fails.

## The clock

| Option | Why not, or why |
|---|---|
| Go on from the last spawn | It was so at first. Measured times were too short, and a parent that was often evicted never timed out. |
| Count all the time from the start of the attempt | A restart of the whole farm would fire every timeout, even of children that had finished. |
| Move the clock to each end as it is heard | The clock stays behind, and a later end fires a new timer early. |
| **Catch up once, after the first wait or at the first reading of the time of day** | Built. That wait reports all the children that ended meanwhile. |

## A parent's own cancel

A cancel after `processor()`, or past a transcript's end, is still renewed. It cannot stand, since the next attempt may want the child, and a superseded attempt's cancel must not show.
Replaying `processor()` would end one of the two cases, but the fault harness tells attempts apart by it. Failing such a parent would refuse all of that harness's jobs.

## Changes to the checks

The simulation used to forbid every repeated child. It now allows equal calls to repeat, but only if the guests' own record shows that two attempts made one of them on hearing of different ends.
In return, no accepted attempt may have had another branch's stamp, which was checked only for parents that repeat themselves. No child may take longer than its parent's clock says that the parent did.

## What the simulation finds

| Without | Scenario | Seeds that failed | How |
|---|---|---|---|
| Holding [lookalikes](lookalikes.md), as at aa6620fc | `faults`, `half-working` | 3 of the usual ones | An unwanted cancel, or a repeated child. |
| Sparing the orphans that a parent is repeating | `faults` | 4 of 100 | A repeated child. |
| The clock's catching up, since the leaders' clocks stood still | `restarts` | 26 of 60 | A child took longer than its parent. |

The rule for equal calls has not been switched off in the simulation. With all the fixes, 600 seeds of `faults`, 340 of `restarts`, 24 each of `half-working` and `changes`, and 12 of `rush` passed.
That was before the last two corrections that [lookalikes.md](lookalikes.md#wrong-guesses) lists from independent testing. After them, 284 seeds were run again, and passed.
