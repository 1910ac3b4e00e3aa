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

## The fault harness

Its guests took a nonce from their clocks, which named the attempt. Clocks are replayed now, so a nonce names a try. A result is that of the attempt whose node heard that it was accepted.
If no node did, it may be that of any which spawned the nonce's mark and offered a result. One of those must be no zombie. A guest's cancel is no longer excused by a later attempt that wants the child.

The first run of `a_zombies_result_is_refused_even_if_it_comes_first` gave up waiting for the zombies' results. They waited on timers, which a node that is cut off never hears now.
The other zombie scenarios had the same flaw, and might have passed with zombies that did nothing. A long sleep would not do, since its replacement would end at the same moment as the zombie.
So they take many sleeps of 90 ms, which nothing records. Those keep a slot, so the zombie scenarios have 112 slots a node in place of 48.

## Reviewed independently

A reader compared these checkers with a5f5ea1a's. Both old allowances are gone, and the scenarios of racks and forcing are as strict. Two weaker tests were mended:
the publishing zombie now naps like the others, and the test of two racks has silent, failing and hung replicas again. Those two repairs have had no second reader. The reader also found four checks weaker, which are now repaired:

| Where | What it let through | Now |
|---|---|---|
| `testing/sim/src/workload/pipelines.rs` | Any loss of a restarted parent's clock | It may lose only what its shard's new leaders did not see pass, which `outages.rs` works out from when each replica applied each entry. A restart by itself may lose nothing. |
| `testing/sim/src/check.rs`, `check/tries.rs` | A different whim counted as a divergence with no history to contradict. That exempted real cancels from promise 4, and excused a try with no cause. | An earlier attempt must have been told the same, and have done something else before this one started. Only steps from there on are excused. |
| `deal_noise` in `testing/guests/probes` | It drew on `processor()` to be unrepeatable, and that is now replayed. | No clock or random byte differs across a restart any more. So the other bytes come from a retry, and the test asserts that they differ. |
| `testing/faults/src/check/one_attempt.rs` | A zombie and its replacement share a nonce, so accepting the zombie's result could not be seen. | Nodes trace which attempt was accepted. |

Each rule was then broken in a scratch build, on 24 seeds of `restarts` unless the row says otherwise. The same build could put the old allowances back.

| Sabotage | Seeds that failed | With the old allowances |
|---|---|---|
| A parent's clock loses 1.4 s at a restart | 5 | 0 |
| A restarted task with a whim gets a new try, whatever its history | 24 | 0 |
| Such a task's cancel is acknowledged and does nothing | **0**, and 2 of 60 seeds of `faults` | 0, and 0 |
| A new leader resumes the clock from the last entry | **0** | 0 |
| A parent's clock gains 0.5 s at a restart | 18 | Not run |
| A client's cancel does not prevent a new try | 11 | Not run |
| An abandoned try's children are not cancelled | 12 | Not run |

So these seeds do not show a stall that is lost, probably because a parent outlasts its longest child by more than a stall takes. The directed test below is the guard for that.
The last two repairs were not sabotaged. The check of accepted attempts fails on a forged history, in `check/tests.rs`.

## The eight failed seeds of a5f5ea1a

Their histories have shifted, so that they pass proves little. Each cause has a directed test. These pass, and have not been run with their fixes taken out.

| Cause | Seeds | Test |
|---|---|---|
| [The scenario harmed a forced shard's only disk](bugs/simulation-misjudges-a-shard-forced-to-one.md) | Five | `the_faults_wait_for_a_shard_of_one_to_grow_though_those_left_behind_have_a_leader` |
| A newcomer with no entry hid the logs from a forcing | One of those | `a_newcomer_with_no_entry_does_not_hide_the_logs` |
| The checker missed a newcomer's commit | 13105217 | `a_newcomer_may_be_the_first_to_commit_after_a_forcing_and_an_earlier_generation_may_not` |
| [A moved node's original took its place back](bugs/unjoined-original-shuts-out-a-moved-node.md) | 13100495 | `a_folder_that_was_left_behind_by_a_move_cannot_take_its_nodes_place_back` |
| [A parent's clock lost a stall](bugs/stalled-commit-shortens-a-parents-clock.md) | 13100349 | `a_timer_and_its_parents_clock_count_the_time_for_which_their_shard_has_no_quorum` |
