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
lower when it is resumed, so it can never gain. It may resume a round trip behind, and [makes that up](#a-clock-that-is-never-behind-an-end) when it hears of an end.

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

Format 14 replaced [the ledger's timers](timers-are-times.md) and [the rule below](races-in-a-guest.md).

The log's order is not enough by itself. `select` takes the first future that it finds ready, and a parent that was away finds them all ready. So the host reports a timer's end
alone, and a wait with no timeout reports one end. That settles a race that was begun before the ends came, in any language. For one that is begun later, the Rust SDK has a future
stay pending for one turn while an earlier end of the other sort is unseen (`sdk/races.rs`). Two tasks that have both ended still go by the order of polling, since to order those
too would make `now_or_never` miss a finished child whenever any other was unjoined.

### Modules of a5f5ea1a keep their own rule

Such a module works out its deadlines from `monotonic`. When it finds one passed, it polls the host, and lets any child that has ended go first. So a child that was late wins if its parent was down or computing.
That release's manual says so ("One that has ended by the time the task looks wins"), and its known issues also call it a wrong result. **No rule in the host can make that child lose.**

Take two parents whose child ends at 7 s, and which compute until 10 s. One has a timeout of 5 s, and the other of 8 s. Both read the clock, spawn, read the clock and poll, so the host
sees the same calls and must give the same answers. A true clock tells both that their time is up. Then either both hear of the child or neither does, and one of them is decided wrongly.

A parent that was down in a wait has at least told the host its earliest deadline. Each way to use that was worked through against the old executor, on paper:

| Option | What it breaks |
|---|---|
| Log the wait's deadline, and hide later ends until the guest has fired its timer | The guest polls once for all its timers. With a tick of 1 s and a timeout of 15 s, a child that ended at 10 s would now lose. |
| The same, and show the deadline as the time, so that the guest meets the missed events in order | A timeout that it sets while its clock is behind fires as soon as the clock catches up. That is [an earlier bug](bugs/restart-fires-a-new-timeout-at-once.md). |
| The same, and shift each new child's end by the lag at its spawn | Races are right, but a parent that always has such a child never makes the lag up. Its `monotonic` loses the whole outage. |
| Hold the clock only until that one timer has fired | It mends a race with one child, and not `timeout(join_all(..))`. It would also misdate the next deadline of a C guest. |
| Begin a new try if a deadline and a later end both came while it was away | Each restart of a parent that ticks repeats its uncached children, and fails it after a client's cancel. |

Each trades a late child's true result for a false timeout, a false clock or a failed job, and each breaks the sentence in that module's manual. So the host leaves the race to the module,
the SDK's page states both rules, and the changelog says to build again. `a_parent_with_deadlines_of_its_own_hears_of_each_child_that_has_ended_when_it_looks` guards against the first option.

## A clock that is never behind an end

On a slow link, a restarted parent measured a child of 10 s as shorter. The grant that tells a node the shard's clock can take 1.5 s to arrive, and the node must assume that it took none.

| Option | Why not, or why |
|---|---|
| Keep the best of many grants | A link that is always slow has no good one. |
| Wait out the uncertainty at each reading, as Spanner does at a commit | A round trip for each reading. |
| Have each child report how long it ran, and add that to the clock at its spawn | It needs a table of all open children, and misses time in queues and cancelled children. |
| **Send the shard's clock with each end, and move the parent's up to it** | Built. It adds one duration to each end that is sent, and stores nothing more. |

A clock that is behind shows only if the parent hears of something that had not yet happened by that clock, and ends are all that it hears of. This is Lamport's rule.
The first attempt's side needed it too, since a slow request makes a node overrate the shard's clock. So the ledger also ties each batch of readings to the entry that logs it, which comes before any spawn that follows.

## Recomputing a parent that was restarted

A restarted parent [links to what its lost attempts stored](../crates/store/src/earlier.rs), but only the accepted attempt's packs had a task that could write them again. If all were lost, the recomputation
found nothing to link to, wrote those bytes itself, and so made other packs. It failed three times, and a fresh start followed. The old test passed, since it asked only that the job end.

| Option | Why not, or why |
|---|---|
| Let a restarted parent store everything again | That doubled what it took of its quota. And a child's result may lead to the first copy anyway. |
| **Recompute each attempt's packs by themselves** | Built. A spawn logs where its attempt has sealed packs, and a replay with those cuts makes the same ones. A later attempt's recomputation first waits for those that it linked to. |

If an attempt had found an earlier one's pack unreadable, its recomputation still differs, and the fresh start remains for that.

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
- A loop that polls a stream and only computes calls no host function, so it still never sees an end.
- Abandoning a try's children is one step, as orphaning them was.

## Scripts of earlier bugs

| Script | Fate |
|---|---|
| `fresh-start-undoes-a-clients-cancel` | Retired. It expects the job to succeed after a fresh start above a cancelled step, and the rule now fails that job. `a_task_below_which_a_client_has_cancelled_a_step_fails_instead_of_starting_afresh` replaces it. |
| `busy-parent-is-failed-as-stuck` | Retired. It expects a retry after a client's cancel, which the rule withdraws. |
| `upgrade-swaps-two-branches-results` | Holds from a5f5ea1a. |
| `upgrade-cancels-a-step-that-nobody-cancelled` | Adapted, and holds from a5f5ea1a. It waited for the job to go on, which the rule withdraws. It now expects the job to fail, to say why, and to run no upload again. |
| `failed-steps-log-is-gone-after-a-day` | Holds with `--strategy remote --remote cook`. Without those its step stays on the user's machine, and there is no job. |
| `upgrade-redraws-a-parents-random-id`, `upload-to-old-leaders-blames-the-store` | Retired. They need nodes of two releases at once, which now refuse each other. |

## Found afterwards

- Independent testing found two wrong races on the first landing, and both are fixed: an unrelated earlier end let the loser win, and a timer beat a task from the arguments that had ended first.
- The second fix watches every given task when the first timer is made. But a sender decodes a copy of its own arguments, and that had entered its own children as given.
  Watching one again replaced the state that its real handle waited on. The SDK's stand-in showed it as an overflow. A copy now enters nothing.
- Two tests restarted a parent by a retry, which used to keep its children. They now kill its node. The test of forgotten tasks is gone with them, since a job forgets none.
- A parent that returns a blob which it had stored in an earlier attempt was not recomputed. That is [traced and fixed](#recomputing-a-parent-that-was-restarted).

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
