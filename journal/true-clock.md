# A restarted parent's clock is never behind, and its cancels stand

**Problem.** A restarted parent's clock [caught up](equal-calls.md#the-clock) at its first wait. That fired [new timers](bugs/restart-fires-a-new-timeout-at-once.md) at once,
and let [old ones](bugs/restart-times-out-a-step-that-was-in-time.md) win races that they had lost. A node cannot tell which reading sets a timer and which checks one.

## Options

| Option | Why not, or why |
|---|---|
| Catch up at a new spawn too | `timeout(8 s, step())` sets its timer before it spawns, so that still fires at once. |
| Stay behind for the first moments past the transcript's end | A guess, which fails on a busy machine. |
| Make each new reading true, and send the transcript at the first reading and the first wait after a spawn | Built first. It records no race that is decided later. |
| **Make each new reading true, and send readings at growing gaps after each spawn or end** | Built. The gaps run from 50 ms to 10 s, and a longer wait or sleep sends them first. |

The first two were weighed by reasoning. To the guest, a restart is now a pause at the end of its transcript. In new modules, a timer that runs out during a pause also lets ended children go first.

**Cost.** A parent that reads the monotonic clock sends up to two more small events for each spawn, and about one for each end that wakes it. Others send none. That has not been timed.

## Cancels that follow what cannot be repeated

| Option | Why not, or why |
|---|---|
| Repeat `processor()` | A parent that spins on it would send 400 kB, and the fault harness tells attempts apart by it. |
| Let the cancel stand, and tell the next attempt at once | It would see a cancel that it has not made. |
| **Let it stand, and let the child seem slow** | Built. The attempt is held only to the same spawns and cancels. If it does anything else, or waits for over twice as long as before, it gives way and the child is renewed. |

## The simulation's checks

| Allowance | Now |
|---|---|
| Equal calls may repeat | Gone. It hid [a bug](bugs/renewed-twin-repeats-its-sibling.md). |
| A late cancel need not bind a step with other arguments | Gone. |
| A cancel of a finished task need not bind its later replacement | Kept. Without it 1 of 1,000 seeds of `faults` fails, and to pass that one is [a bug](bugs/cancel-of-a-finished-task-fails-the-restarted-job.md). |
| A job may fail for an unclear cancel | Never in `restarts`. Elsewhere, only if a later attempt has made a new call before the cancelled one. |

The last cannot go. The guests of `faults` make calls that differ in each attempt, and its client cancels some of those. The ledger then sees just what it would of one step with the time in its arguments.
To run the new call would break promise 4 for that step, and to cancel it would be wrong for these guests. That was 42 jobs in 1,000 seeds.

### Both allowances are now worked out from the log

The guests' own record could say only that a cancel *may* have been too late, or that a call *may* have been unclear. So the simulation now keeps the order in which each job's spawns, results and cancels were committed,
and `check/job_log.rs` goes by that. It reads no verdict of the ledger's.

| Outcome | Before | Now |
|---|---|---|
| A replacement runs after a client's cancel | The result was offered by the acknowledgement. | The joined result was committed before the cancel, every other task of the step was over, and the replacement was spawned after it. |
| A job fails for an unclear cancel | Some later attempt made some new call, even one that ran and ended. | A call with the step's entrypoint and new plain arguments has no result, and its attempt has not spawned the step. And either it was under way when the cancel came, or it never started and its parent returned or could be woken by nothing else. |

600 seeds of `faults` passed these checks, with 22 such failures in 14,821 jobs. A leader that was made to give up on held calls at once failed them in 3 seeds of 124.

## Suspicions that were tested

- **A parent that gives `processor()` to a child, and cancels that, may stall.** It did not, when it was lost before the cancel, lost 29 times after it, or evicted:
  `a_parent_that_cancels_a_child_whose_argument_is_its_processor_time_gets_over_restarts`.
- **A late child may win its race.** It can, and [must for now](bugs/timer-beats-children-that-were-in-time.md).
- **A reading that follows a spawn may be lost with its node.** The next attempt then reads the true time there, so what it measures from that point leaves out the time away, as after a pause just before the reading.
