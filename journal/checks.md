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
1 run in 48, passed 160 in a row, 64 of them with eight at once on two cores. Later, with twelve at once on two cores, it failed 4 times in 144.
Each time 3 to 8 MB of the 50 were not on the stripe's second node. The cause is that a starved holder is passed over as slow, which is by design. With 24 runs at once
on one core and repair off, it failed 17 times in 24, and each time the bytes were still missing 20 s later; in two of those, some copies had also been listed late. The test's clock now stands still
but for the stall. In that same trial it passed 24 times in 24, while the old test passed twice. With both of the shipment's defences against a stall removed, it passed in none of 12 runs:
five failed on the stripes, and seven were stopped while they waited for copies to be listed, a wait that now has a limit.

On a machine with a load of 100 to 200, a dozen other tests have each failed once or twice, and none has on a quiet one. All have a deadline or a share of time in them, but
for two. `floods_of_handshakes…` had found a real fault: the listener did not wait for an aborted handshake to close its socket. `a_results_objects_outlive…` waits for
stored bytes to fall to an earlier figure, which they cannot once a minute has passed and its first job has been archived. With archiving every 3 s it waited in vain,
and 280 bytes of that job remained. It now archives nothing.

The fence's sabotage was then caught in 15 runs of 15. In runs of their own, the hash check's was in 60 of 60, the restart's in 10 of 10, and
the second copy's in 8 of 8.

## A full disk

CI refused 87e0a850 with over 30 failures, and its output ended in "No space left on device". One run left 29 GB, mostly incremental builds, which a fresh clone never uses.
`cargo xtask test` now turns those off, and stops at once if the disk lacks room. A test whose clean-up panicked was aborted with its nodes running, so that clean-up now catches its own panic.

That commit's fixes, tests and documents were kept as 79287ab4, without its looser `nothing_lost.rs`. Its only changes that are not fixes are `examples/hello`, which the README uses, and two options of the benchmark scripts.

## From 28 minutes towards 25

The suite had grown to 28 minutes on 32 quiet cores, of which about 11 went on the builds and the patient tests. The aim was 25, with no test changed. No log of a whole run had been kept, so
each step was measured by itself, on a busy machine and with an optimised `kiln`. The gains are estimates. The log now ends with the second at which each step began and ended.

| Change | Measured | Expected gain |
|---|---|---|
| CPython is compiled beside the builds, by an example that is built without optimisation. | It took 213 s, mostly on one core, and began only when all the tests were built. The example costs 5.5 minutes of processor time and 0.8 GB. | Up to 2 minutes, if the other patient tests end sooner |
| The plain seeded run and `--native` share a machine of 16 cores or more. | A run of 45 s took 77 to 95 s, and 94 to 102 s of processor time. `directed` allows a scenario four cores. | 1 minute |
| `test_carry.py`, the toolchain cases and the open bugs' scripts run together. | They passed together at a load average of 300 to 480. | 1.5 minutes |

**Tried and undone:** fc3aab89 also ran `--rebuilds` and `--edits` beside those two, which would have saved 2.5 minutes more. Each fails unless it gets a minimum of work done.
Alone, at a load average of 90 to 110, both passed. The four together were tried twice, never on a quiet machine:

| Load average | Plain | `--native` | `--rebuilds`, which needs 20 | `--edits`, which needs 5 pruned packs |
|---|---|---|---|---|
| 440 | Passed | Gave up waiting for a collection | 13 | 0 |
| 180 | Passed | Passed | 20 | 3 |

Other work probably caused that, but nothing showed that the two had a margin to spare. The run with attacks has a deadline of 5 s beside a flood, so it runs alone too.

| Not done | Why |
|---|---|
| One build folder for the tests and the harness | 456 of the harness's 529 units are the same as the tests'. But Wasmtime and Cranelift are not, and Cargo's lock would put the three builds in a row. |
| Longer tests first in the profile `cluster` | It would put the heaviest tests side by side, and there were no times to go by. |
| `lto = "off"` for quicker builds | It slows the code that has the deadlines. |
| Reordering `directed` | In one log its longest test, of 197 s, began at once and ended among the last. |
