# Making `cargo xtask test` short and steady

On a fresh 32-core machine it took 1,635 s, and the aim is 900. Three builds of Kiln ran one after another (the tests', the fault
harness's, and the sabotaged copy), and so did every test binary.

## What runs together

Whatever has no deadline now shares the machine: the builds, the lints, the doc tests, and `writing`, `model` and `seeds`. The other
tests wait until all that has ended. From an empty `target` and cache it then took 708 s, and 152 minutes of processor time, on 32 cores
that were also doing other work. That is one run.

| Step | Took, s | Ended at, s |
|---|---|---|
| The tests' build, then the patient tests | 386, then 80 | 469 |
| Beside it, the harness's build, then the sabotaged copy's | 383, then 80 | 466 |
| The other tests | 59 | 528 |
| Scenarios | 84 | 613 |
| Sabotage, beside the seeded run | 94 | 708 |

- **The harness is built in `target/faults`.** Cargo locks a target folder, so that is the price of building side by side: the libraries
  are compiled twice, into 4 GB. Using the tests' `kiln` would have saved that, but it has Tokio's test features and the real one does not.
- **Sabotage mostly waits.** Without the second copy, a read takes 46 s to give up, and some do so twice. It ran beside the seeded
  run for a while, as above. That saved a minute, and put five clusters beside a test with deadlines, so they take turns again.
- **A mistake.** The first list of the other tests came from the folders under `crates`, and left out `xtask`'s. Comparing the names of
  the tests that ran, before and after, showed it. Now the list is Cargo's own.

## Failures that came and went

| Check | Failed | Cause | Cure |
|---|---|---|---|
| The fence's sabotage | about half the time | [No quiet leaf was on the victim](faults.md#the-fences-sabotage-went-unnoticed). | A scenario that arranges it. |
| The start permit's sabotage | 2 of 16, under load | A leader still had to fetch the guest, and its submits returned after the paused node was given up. | Both leaders run a job first. Then 0 of 30. |
| `a_drained_node_gets_no_work…` | once | `cluster up` returned while a node was exiting, and never restarted it. Its last thread still had its lock and sessions. | A node whose main thread has ended is not running. |
| `a_node_with_the_wrong_number_of_shards…` | once | A leader's announcement skipped the only check of that number, so the node got a session. | The leader checks it. |

The causes in the last two rows were read from logs and code, and not reproduced. `an_upload_that_stands_still…`, which once failed
1 run in 48, passed 160 in a row, 64 of them with eight at once on two cores. Its cause is not known.

The fence's sabotage was then caught in 15 runs of 15. In runs of their own, the hash check's was in 60 of 60, the restart's in 10 of 10, and
the second copy's in 8 of 8.
