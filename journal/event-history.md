# A restart replays the log's events, and anything else is a new try

**Problem.** One task id covered both a replay, which must be identical, and a retry, which may differ. [Transcripts](transcripts.md), [renewals](renewals.md),
[lookalikes](lookalikes.md), [equal calls](equal-calls.md) and orphans each guessed which had happened. At a5f5ea1a they left six known wrong answers, failed about one job
in forty when parents restarted often and clients cancelled steps, and let a skewed time of day fire a ten-minute timeout after 12 s.

## The rule

A *try* is one run of a task's logic, and lasts through any number of attempts. Within a try, a parent is a function of its spec and its *event history*.

| Part of the history | Who decides it | Where it is kept |
|---|---|---|
| The order of ends | The ledger numbers each end of a task or a timer in a job. | `Task::end_number`, `Job::timers` |
| When a timer fires | The ledger, before the first entry whose clock is past the deadline | `Job::timers`, `Ledger::deadlines` |
| *Markers*: how far down that order each wait reached, and what each clock read | The node, which logs them before any command that follows them | `Job::histories` |
| *Commands*: spawns, cancels, and starts and stops of timers | The guest | Only their count and running hash, in `Job::histories` |

- Every command and every result carries the count and the hash so far. If they contradict the history, the replay has *diverged*.
- A retry, a fresh start and a divergence all call `Ledger::begin_try`. It drops the history, cancels the children, and raises `Task::try_number`, which goes into the new children's ids.
- A client's cancel sets `Task::has_cancelled_step` on each ancestor. Those get no new try, and fail with the reason.
- A recomputation replays the history of the task that it repeats. If there is none, or it diverges, it has children of its own.
- Markers and timers count as the job's bytes, so the job's limits bound them, and no other limit does.

**The clock.** Each log entry carries the *shard's clock*. A leader runs it on its own monotonic clock. A follower keeps a lower bound from the entries that it applies, and goes
on from that if it is elected. Each grant tells a node that clock, between two of the node's own instants. A parent's `monotonic` takes the upper bound when it is recorded and the
lower when it is resumed, so it may lose a round trip at a restart and can never gain.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Virtual time: `monotonic` is the stamp of the last end heard, and nothing is recorded | A parent that computes for 10 s, or is down, and then sets a 5 s timeout sees it fire at once. A loop that spins on the clock never ends. |
| Each poll and reading is a commit | Modules of a5f5ea1a read the clock several times for each join while they have a timer. |
| A timer is a child task | It would show in every view and count, and take 384 bytes after it was dropped. |
| No marker for a wait that blocks, since the numbers give the order | A replay could report an end only once all its spawns had been answered, which is a commit for each join of a pipeline. Read-ahead also needs to see a whole batch. |
| Leave `processor()` unrecorded, as before | A loop that reads it and another clock would diverge at each restart, and so fail in the end though it only lost nodes. |
| A new leader resumes the clock from the last entry | It loses each election and each stall, which was a known wrong answer. |
| **Numbered ends, timers in the log, and markers for the rest** | Built. |

## Races in a guest

The log's order is not enough by itself. `select` takes the first future that it finds ready, and a parent that was away finds them all ready. So the host reports a timer's end
alone, and a wait with no timeout reports one end. That settles a race that was begun before the ends came, in any language. For one that is begun later, the Rust SDK has a future
stay pending for one turn while an earlier end of the other sort is unseen (`sdk/races.rs`). Two tasks that have both ended still go by the order of polling, since to order those
too would make `now_or_never` miss a finished child whenever any other was unjoined.

A module of a5f5ea1a works out its own deadlines from `monotonic`, and the host cannot tell a reading that sets a timer from one that checks it. Such a module is replayed exactly, but its
late child still wins if the parent was away. To hide ends from the poll that follows a timeout was considered. It is a guess about one SDK, and does nothing for a parent that computes.

## What went wrong on the way

| Guess | What showed it | Now |
|---|---|---|
| A reading that equals the last need not be sent until a command follows. | Two tests of the shard measured a 10 s child as shorter. Two other causes were guessed first, and neither mended them. | Any reading is sent within 100 ms. The two guesses were real losses too, so the first reading after a command goes at once, and a grant says how long its leader held it. |
| To be polled again in the same round means that a loop never ends its turn. | Tested independently: the loser of a race won if an unrelated end was unseen, since its poll in the next turn took the winner's place. | It must be in the same turn. |
| A task from the arguments can be watched when it is first awaited. | Tested independently: a timer that had fired by then beat a task that had ended before it. | Starting a timer watches them all. |
| A parent with a timer can be parked like any other, and a timer is progress. | `ledger-timer-parents-starve`: ticking parents came back ahead of their children for ever. | Such a parking counts as being put out. |
| A cancel of any id with the timers' bit may be ignored. | The test of forged ids | Only that of a timer which the guest has started is. |
| Python's own timers would do, since its waits are replayed. | Reading its loop: a late child won after a restart. | It uses the log's. |

## What it costs, and what is left

- A retry repeats its uncached children, and they draw other random bytes. A parent's timer takes two commits. A parent that spawns all its children before it waits records nothing.
- Cancelled tasks are no longer forgotten, so abandoned tries keep their room in the ledger until their job ends. Only a user's own `retries` can make that large.
- The shard's clock loses what a new leader did not see pass. That includes a stall in a term whose only entries reached it late, since it cannot tell those from a leader that had lost time.
- A restart loses as much of `monotonic` as the latest grant took to reach its node, which a permit bounds at 1.5 s. A slow link shows that. No timer is early for it.
- A loop that polls a stream and only computes calls no host function, so it still never sees an end.
- Abandoning a try's children is one step, as orphaning them was.

## Scripts of earlier bugs

| Script | Fate |
|---|---|
| `fresh-start-undoes-a-clients-cancel` | Retired. It expects the job to succeed after a fresh start above a cancelled step, and the rule now fails that job. `a_task_below_which_a_client_has_cancelled_a_step_fails_instead_of_starting_afresh` replaces it. |
| `busy-parent-is-failed-as-stuck` | Retired. It expects a retry after a client's cancel, which the rule withdraws. |
| `upgrade-cancels-a-step-that-nobody-cancelled`, `upgrade-swaps-two-branches-results` | Not run on format 13. |
| `upgrade-redraws-a-parents-random-id`, `upload-to-old-leaders-blames-the-store` | Retired. They need nodes of two releases at once, which now refuse each other. |

## Found afterwards

- Independent testing found two wrong races on the first landing, and both are fixed: an unrelated earlier end let the loser win, and a timer beat a task from the arguments that had ended first.
- The second fix watches every given task when the first timer is made. But a sender decodes a copy of its own arguments, and that had entered its own children as given.
  Watching one again replaced the state that its real handle waited on. The SDK's stand-in showed it as an overflow. A copy now enters nothing.
- Two tests restarted a parent by a retry, which used to keep its children. They now kill its node. The test of forgotten tasks is gone with them, since a job forgets none.
- A parent that returns a blob which it had stored in an earlier attempt is not recomputed: its recomputations fail, and its parent makes a fresh start. So a client's cancel below it fails the job if that blob is lost. Why they fail was not traced.

## What format 13's rules cost together

`bench/run.py release tiny chain --seed 738461` ran on 32 cores, on a5f5ea1a and 6511a9ee in turn. Every answer was right. The figures cover all of this format's changes, and not the restart rule alone.

| | a5f5ea1a | 6511a9ee |
|---|---|---|
| `release`, s | 35.9, 37.0, 32.1 | 36.7, 33.2, 32.4 |
| Everyday p99, ms | 362, 489, 260 | 395, 386, 253 |
| `tiny`, s | 1.07, 1.04, 0.76 | 1.09, 0.82, 0.81 |
| `chain`, s | 3.62, 3.00, 2.67 | 3.58, 2.71, 2.65 |
| Waiting for the host's processors, s | 102, 133, 1 | 115, 7, 1 |

The host was noisy, so only the last pair can be compared, and one pair proves no difference. In it `release` took 0.8% longer, `tiny` 6% longer with 13% more processor time, and `chain` no longer.
