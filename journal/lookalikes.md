# A call that may be a cancelled step waits

**Problem.** A retry or a fresh start can give a cancelled step other arguments. The [first rule](transcripts.md#a-cancelled-step-that-comes-back-with-other-arguments) cancelled every new call of
that entrypoint until the old one came back. That traded one wrong answer for another: a step that nobody had cancelled was joined as `cancelled`, and the job succeeded without it.
The simulation showed it in 3 of its usual seeds, once all its plans shared an entrypoint again.

## Options

| Option | Why not, or why |
|---|---|
| Cancel at once, and start the parent again if the real step follows | A parent that passes the error on never reaches the real step. Clients see a cancel that nobody made. |
| Fail at once | It fails a parent that only makes its calls in another order, as each does that was live through an upgrade. |
| Fail only the lookalike | Its parent can catch that, and the job succeeds without the step. |
| Have the parent's node say when the parent is stuck | Nodes of format 10 cannot, a parked parent has no node, and one that polls never looks stuck. |
| Give a matched call the cancelled one's first id | One that is matched after it has started would change its random bytes, and its children's identities. |
| **Hold the lookalike, and decide later** | Built. |

Only the last was built. The others were weighed by reasoning.

## The design

Calls are compared in three ways: exactly, but for their handles, and by entrypoint. The closest way that matches any known call decides.

| The known calls that are most like it | The new call |
|---|---|
| None was cancelled | Runs at once. |
| Some were, and the attempt goes on to make those again | Runs then. |
| There was only one, and only one new call is that close | Takes its place after 3 s. If the attempt later makes the old call too, it is fenced, and the next runs both rightly. |
| Anything else | Fails the job once that has stood still for 10 s, or after 10 minutes if other children run, or as the parent returns. |

The times decide only when Kiln stops waiting. An ancestor of a cancelled task is matched in the same way, and then runs. A cancel by an old id cannot hold calls that have started,
so it is decided at once.

## Wrong guesses

- The repeated children of `faults` seeds 9 and 35 were blamed on lookalikes, but stayed after the redesign, in 4 seeds of 100. A parent's cancel of a new child gave up every orphan with that entrypoint,
  even those that it was about to spawn again. It now does so only if it has repeated no call of that entrypoint.
  That alone brought back a hang, as independent testing found, so it also gives up an orphan that has the cancelled child's [cause](equal-calls.md).
- A cancel of a finished orphan at first looked for its successor too. Independent testing showed that this cancelled `step("build")` for a `step("lint")` that had succeeded. Such a cancel again changes nothing.
- The narrower check of late cancels at first counted tasks that were spawned after the cancel as open at it, and failed 2 seeds of 32 wrongly.

## Changes to the checks

- All the simulation's plans share one entrypoint again.
- A job may fail for an unclear cancel. The check accepts that only for a root, and only if the guests' own record has a client's cancel that took effect, and another call in that step's place.
  That was 6 to 11 jobs in 200 seeds of `faults`, and the tests allow 3 and one job in 200. The check does not ask whether the parent was still making progress.
- A cancel counts as too late only if no task of its step offered its result after the acknowledgement. Even then it binds each that had been spawned, where before it bound those that had started.
  It no longer binds one with other arguments, which Kiln cannot know for the same step.
- The ledger's test of random commands during sweeps leaves out a command that would fail its job early.

## Since then

Format 12 no longer [matches by entrypoint alone](bugs/retry-cancels-another-call-of-the-entrypoint.md), [gives up orphans](bugs/retry-cancels-a-child-that-it-wants.md),
or [takes a busy parent for stuck](bugs/busy-parent-is-failed-as-stuck.md). [The checks](true-clock.md#the-simulations-checks) are stricter again.
