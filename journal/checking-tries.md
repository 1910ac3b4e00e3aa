# Checking replays and new tries

## The problem

At a5f5ea1a the simulation's checker excused two things: a job that failed for an unclear cancel, and a step that was replaced after a late cancel. It took 158 lines to
work out when each was due. [The new rule](event-history.md) has neither, but its author could not be the one to say that it holds.

With the old guests the checker would have proved little. They chose afresh in every attempt, so under the new rule every restart would be a divergence and none a replay.

## The simulation

Guests now choose by their try. Three tasks in ten also have a *whim*, which changes in each of their first four attempts. Parents race children against logged timers, fail and
are retried, and clients cancel their steps. The leaders' time of day jumps by up to an hour every three seconds. Monotonic clocks still all run at the same rate.

A guest learns only its try's number from Kiln. `check/tries.rs` judges the rest from what guests and clients did. Each rule was then broken in a scratch build, on 24 seeds of `restarts`:

| Sabotage | Seeds that failed | What the checker said most |
|---|---|---|
| A client's cancel does not prevent a new try | 13 | A task tried again after a client had cancelled its step |
| A cancel that comes too late prevents one | 14 | A task failed for nobody's cancel |
| An abandoned try's children are not cancelled | 13 | An attempt ran for an abandoned try |
| A new try keeps its number | 24 | A task failed in a way that no attempt gave |
| Markers are not given back | 24 | A try was abandoned for no cause |
| Timers go by the time of day | 18 | A job did not finish |
| A parent's clock gains 0.5 s at a restart | 17 | It saw more time pass than had passed |
| The hash is not checked for a result or an unknown child | **0**, and 4 of 52 seeds of `faults` | The accepted attempt did not spawn a child of its try |
| Losing a node begins a new try | The run stopped at an assertion of the ledger's | Nothing: this did not test the checker |

The hash is the hardest to see, probably because a replay that differs nearly always meets a marker or a known child that gives it away.

Without sabotage 3,500 new seeds passed: 1,800 of `restarts` and 1,700 of `faults`. The busy machine had no time for more.

**Two checks are weaker.** A restarted parent's clock need no longer cover its longest child, since the rule lets it lose the time for which the whole shard was down. Only a first attempt is held
to that, and every attempt is now checked for gains. And an attempt whose whim has changed may hear or make any cancel, as long as it is not accepted.

## The fault harness

Its guests took a nonce from their clocks, which named the attempt. Clocks are replayed now, so a nonce names a try. A result may be that of any attempt which spawned the nonce's mark and
offered a result, and one of those must be no zombie. A guest's cancel is no longer excused by a later attempt that wants the child.

The first run of `a_zombies_result_is_refused_even_if_it_comes_first` gave up waiting for the zombies' results. They waited on timers, which a node that is cut off never hears now.
The other zombie scenarios had the same flaw, and might have passed with zombies that did nothing. A long sleep would not do, since its replacement would end at the same moment as the zombie.
So they take many sleeps of 90 ms, which nothing records. Those keep a slot, so the zombie scenarios have 112 slots a node in place of 48.

## Reviewed independently

A reader compared these checkers with a5f5ea1a's. Both old allowances are gone, and the scenarios of racks and forcing are as strict. Two weaker tests were mended:
the publishing zombie now naps like the others, and the test of two racks has silent, failing and hung replicas again. Those two repairs have had no second reader. **Four checks are still weaker:**

| Where | What it lets through | The repair |
|---|---|---|
| `testing/sim/src/workload/pipelines.rs` | Any loss of a restarted parent's clock. So `a_parents_clock_counts_a_stall` cannot catch its bug. | Allow only the shard's outages, and 1.5 s for each restart. |
| `testing/sim/src/check.rs`, `check/tries.rs` | A different whim counts as divergence with no history to contradict. That exempts real cancels from promise 4, and excuses a try with no cause. | Require an earlier attempt with recorded steps that differ. |
| `deal_noise` in `testing/guests/probes` | It drew on `processor()` to be unrepeatable, and that is now replayed. | Give it another source. |
| `testing/faults/src/check/one_attempt.rs` | A zombie and its replacement share a nonce. Once both have offered a result, accepting the zombie's cannot be seen. | Trace and check the accepted attempt's number, and sabotage the fence. |
