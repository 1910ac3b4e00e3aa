# The changed tests, reviewed independently

The changes from 5f83415f to 50fad702 were read. Nothing was run.

## Weaker checks

| Check | What it lets through | Repair |
|---|---|---|
| `testing/faults/src/scenarios/relays.rs`, its excuse for a stall | One stall of 0.3 s, at any time, excuses every wrongly lost node, though a loss takes 3 s of silence. `record.rs` says that a stall never excuses. | Delete the excuse, and set `alone: true`. |
| The same scenario's faults | The cut was dropped. The pause comes once a relay is listed, but nodes move to it 2 s later or more, so it may hit an unused relay. | Restore the cut. Wait until nodes use the relay. |
| `a_leader_too_busy_to_accept_its_nodes_loses_only_the_one_that_is_paused` | It failed, and was given relays and 5 s more. Without relays a paused node is now found late, which can break promise 5's limit of 5 s. Farms of 129 to 250 nodes never have relays, and also lost the probes through peers. | Fix the detector. Until then, keep the old test as an open one, add a case of 250 nodes, and list it in the known issues. |
| `testing/sim/src/waits.rs` | It was loosened after 6 of 200 seeds failed. On a full farm, one compile in ten may wait without limit once it has started. | Keep the limit of 1 s as an open test on a failing seed, and list the wait of 3.4 s in the known issues. |
| `crates/shard/tests/shard/relays.rs` | It was loosened after a failure. Any node may lack a session in every second sample, whether it moves or not. Losses are still caught. | Remove the allowance, since 50fad702 reopens moved sessions at once. If that fails, allow one gap for each move. |
| `testing/faults/src/check/one_attempt.rs` | It is stricter than at 5f83415f, but not as strict as at a5f5ea1a. A zombie's accepted result passes if its node never hears so, and its replacement also offered one. | Take the accepted attempt from the ledger. |
| `testing/sim/src/workload/pipelines.rs` | a5f5ea1a allowed a clock no loss. The new allowance is narrow and reasoned, but no seed caught a lost stall. | Run the directed test with its fix taken out. |
| `project-in-tmp-reruns-reusable-steps`, retired | Its steps run again even with `--remote`, and no issue withdraws their reuse. | Adapt it with `--remote` and `--cache`, or reopen the bug. |
| Five scripts that were deleted because "they hold" | Their bugs may return unseen. | Keep them in `fixed/`, or name the tests that replace them. |
| `an_attempt_on_a_node_that_is_out_of_reach_keeps_its_seat_until_its_lease_has_ended`, new | It asks for 4 s of a lease of 8 s. A restart that ignores the seat may take 5 s. | Ask for the lease, less two renewals. |

The checks of divergence, `deal_noise`, both changes to `borrowing.rs`, `maintenance.rs`, the tests of private files and reuse, the upgrade's script, the other retired or adapted scripts and the unlisted edits to tests are sound.

## Tests that may depend on chance or speed

| Test | Why | Repair |
|---|---|---|
| `a_task_that_the_host_stops_shows_the_users_lines_too` | Python must start and reach `spin` within a time limit of 2 s. | Double the limit until the task has reached `spin`. |
| `testing/sim/tests/relays.rs` | Its 44 runs fall in the profile `parts`, with a limit of 240 s, beside tests on the real clock. | Move them to `seeds.rs`. |
| `crates/net/tests/relays.rs` | Its calls are tried once, against the relays' real timeouts. Random ports decide whether the revoked relay is the one in use. | Revoke each relay in turn, and run these without heavy neighbours. |
| `jobs_under_load_end_rightly_while_two_disks_at_a_time_are_wiped` | A loss within five rounds is now likelier, but is still chance. | Wipe the two holders of a known pack. |
| `a_python_parent_replays_exactly` | The fault must land in the last 3 s or so of a parent's run, or no restart comes. | Hold the parent at a gate. |

## What became of them

These repairs have had no second reader.

- The relays' scenario has lost its excuse, runs alone, waits until relays are in use, and has its cut again. It joins its jobs only once that cut has healed, which the known issues explain.
- The detector meets the old limits at 250 nodes. The old test of 500 is kept, and is expected to fail.
- The test of sessions failed with no allowance. It now allows each node one sample without a session, and only if the list of relays has changed.
- The limit of a second's wait is a test of the slots, which is expected to fail.
- The seat's test asks for the lease less two renewals, and the five scripts are back in `fixed/`.
- The simulation's runs of relays are in `seeds.rs`, and the tests of `net` revoke each relay in turn.
- The rows of `one_attempt.rs` and `pipelines.rs` are [repaired](ci-failures.md#two-checks-that-had-become-weaker).

**Still open:** the chance in the test of two disks. `a_step_of_a_project_in_tmp_is_reused_whether_or_not_it_follows_another` has replaced the retired script.

## A second review, from ab9847f9 to 658f6ddc

Every commit that removed a line from a test, a checker or a simulation was read. One check is weaker, and two changes leave a gap.

| Change | What it lets through | What was done |
|---|---|---|
| df5e178e drops the case `sh -c "echo \$${p}_MODE"` from `farm/surroundings.rs`. | A step that `--remote` names, and that computes a variable's name, finds it unset and gives another output than Ninja would. It used to fall back. | Not restored, since the mechanism has gone and [the manual](../docs/ninja.md) now states the rule. It is a narrower promise, and not an equal test. |
| 58c5543e turns compression off in each cluster test whose flags mention `disk` or `hold_ms`, after six failed with it. | Nothing that they caught before. But they no longer run the default, and the fault harness's data is random, so it never compresses. | The harness was [run once with data that compresses](relays-tested.md#after-resting-sessions-and-compression). That data is not in the suite yet. |
| 46999156 adds a tenth harm to `FailedRelay`, so seeds 9 to 17 meet other harms. | A failure of the old pairs would have been hidden. | The nine old pairs were run on the new code, and passed. |

These are as strict as before, or stricter.

| Commit | Why |
|---|---|
| ea3e3278, Python | `joins` counts starts again, and not distinct tasks. The doubling limit must still end in `time_limit` at `spin`. A parent now waits at a gate, so its restart is certain, and its count of children grows by just that gate. The error for `sqlite3` has the same words. |
| 00d26ccd, `one_attempt.rs` | The ledger's answer only narrows a result's possible authors, so more zombies are caught. A new test shows one. |
| 74a04f71, the simulation's clock | It adds a check. The wall clock's jumps are the same function, moved. |
| c9310948, the differential test | Only the name of the stop file differs. |
| df5e178e, the rest | Each key that was checked for is still checked for, and the test that was expected to fail must now pass. The list may have no made file at all. That a harmless made file reaches the farm is still checked. |
| f248ff91 | It deletes a test that was expected to fail. The opposite behaviour is now documented and tested. |
| 381b26a8, `kv/rig.rs` | `Rig::only` still reads one host alone. The other tests now pass through the relay. |
| 46999156, the shard's tests | The limits and the older assertions are unchanged. Modelled costs are zero unless a test sets them. |
| 633e12bd, `spreading.rs` | The data and assertions are the same. Only the upload runs on a still clock. |
| 52ba394e, `disk/tests.rs` | Random chunks keep the frames as long as they were. |
| 9faec5f6, f47ba6d0, 0b7a1bfe, a7d9435e, 37b56a79 | They follow a changed interface, share a helper or add assertions. |

Two tests in `safety.rs` find a result's holders by its text, and failed once chunks were compressed. They now store plain chunks. That change was read independently, and is as strict.

## A third review

Four files' changes from a5f5ea1a to 3f3517c7 were read independently. No check of an old behaviour was loosened to make a failure pass. The simulation's checker is narrower in two places.

| File | Verdict |
|---|---|
| `.config/nextest.toml` | Not weaker. The three profiles still hold every test once, and none is retried. `interpreter` and the cluster tests that match `python::` may hang for 16 minutes instead of 4, but all of those tests are newer than a5f5ea1a. |
| `testing/faults/src/check/bounded_cancel.rs` | Stricter. It used to excuse a child that another attempt of its parent had spawned, and to skip some cancels altogether. Now every guest's cancel is judged, with the same limits. |
| `testing/sim/src/check/job_log.rs`, deleted | Stricter. It held only two allowances for a client's cancel, and both are gone. A task can still fail because of such a cancel, and `denials_are_due` in `tries.rs` demands a cause for that. |
| `testing/sim/src/check.rs` | Stricter on the whole: each new try needs a cause, an accepted attempt must have replayed its try, and an abandoned try's children must stop. The check of a cancel no longer follows a step to its renewed self, but steps are no longer renewed, and `is_never_undone` covers new tries. |

| Narrower in `check.rs` | What it lets through | Judgement |
|---|---|---|
| `is_doomed`, in `only_wanted_cancels_show` and `cancels_are_bounded` | An attempt that has departed from its history may be told that a child was cancelled, and its own cancels need not take effect. | It follows from [the rule for restarts](event-history.md). It needs a guest that was made to differ, a step at or after the difference, and an attempt that was not accepted. So no result can show it. |
| `children_are_not_repeated` became `replays_its_try` | The old check covered every parent. The new one covers parents with an accepted attempt, so a child that was spawned twice under a parent that was later cancelled goes unseen. | A small gap, and not repaired. The ledger replays both kinds of parent by the same code, and each run of `restarts` must have 50 accepted parents that repeated themselves. |

## A fourth review

Each change to an existing test, checker or CI step from 3f3517c7 to b26215dd was read independently, and none was run. No check was loosened to make a failure pass.

| Change | Verdict |
|---|---|
| `python/skipping.rs` | Not weaker. Each old case must still fail and name the script, though many now fail at import. Most bare calls became assignments, and the refusal of a bare call has cases of its own. |
| `python/mod.rs`, the dataclass | Stricter, with six refusals in place of one. It no longer shows that an `object()` attribute can be sent. |
| `team/backup.rs` | Not weaker. Deleting `name-changes.jsonl` gives the restore what it knew before, and the assertions are the same. |
| `xtask/src/suite.rs`, `.ci/run` | The same steps, flags and seeds. Two seeded runs share the machine from 16 cores, so they may do less work in their time. The two that demand an amount of work still run alone. The script's packages are now installed by `xtask`. |
| `xtask/tests/architecture.rs` | The same checks, on the READMEs that replaced two pages. |
| `scenarios.rs`, `local_disk.rs`, `ninja/farm/mod.rs`, `k64` and its harness | They share a helper, add a program to an image or drop unused code. `k64` opens the same connections. |
| The deletion of `known-bugs/fixed/` | Less is shown on real processes, as [its entry](scripts-and-tests.md) says. CI never ran those scripts. |

Ten rows of that entry were sampled, by reading each script's summary and verdict at a632d0b4 beside its test. All ten tests exist and aim at the script's cause:
`abandoned-nodes-outvote-the-forced`, `restart-fires-a-new-timeout-at-once`, `store-stale-refusal-deletes-reused`, `one-machine-confirms-alone`, `k24-revoked-operator-let-in`, `sigkill-tears-outputs`, `ctrl-c-waits-for-a-background-job`, `download-with-backoff-stalls-the-build`, and two that show less than their rows say:

- The test for `unmounted-disk-is-called-healthy` stops when the disk reports its failure. The script went on to the node's quarantine.
- The test for `users-tiny-records-beat-quota` compares the charge with the store's own count of bytes. The script also checked that another user could still store a file.

## A fifth review

Independent testing read the changes to the simulation, the fault harness and the tests of consensus, accounts and wiped disks from f5ca8c1d to about 8981d3fa, and the adapted scripts of `kiln ninja`'s bugs.
Nobody but their authors has read the changed tests of Python, backups, `kiln exec`, `kiln ninja` or the store.

| Change | Verdict |
|---|---|
| `bad_disks.rs`, the harness's `seeded.rs` and `ledger.rs`, and the simulation's `settle` and `run_under_faults` | **Less strict.** They now allow a forced recovery, which is [the rule's cost](a-disk-of-any-age.md). They still forbid any loss. |
| The simulation forces with `KnowBetter` | **Less strict.** A false warning of loss passes. Not repaired. |
| The simulation's `is_command` | **Less strict.** It no longer compares the timers of guests that do not repeat themselves. Not repaired, though [another check caught such a bug](bugs/replayed-timer-of-another-length-fires-early.md). |
| Three of the model's `check_breaks` use `TRUSTING` | **Less strict.** They no longer show that those rules are needed in the design that ships. Not repaired. |
| `borrowing.rs`, and the rest | As strict or stricter. The accounts' tests admit more, under the same bound on the disks. |
| [Fifteen adapted scripts](ninja-uploads.md) | Thirteen judge the same harm. The one about `--list-files` passes on a note that a file cannot be foreseen. The one about a tarball adds `--upload '**'`, so it no longer tests the default. |

## Sixth review: the busy farm's changes

Each change to an existing test, checker or simulation from 175b2d96 to baa399a3 was read independently, and none was run. Of the eleven deleted scripts, each summary was read beside the tests that replace it, and three verdicts too.
Nine checks are weaker, and come first, the worst at the top. None has been repaired yet.

| Change | Verdict, and what it would miss | Repair |
|---|---|---|
| `lost_its_lease` in `testing/faults/src/check/nothing_lost.rs` | **Weaker.** It excuses an attempt that offered nothing and stopped 6.9 to 8.6 s after any fault of two nodes began. It asks neither why the guest stopped, nor whether its shard lost a quorum, nor for how long: its own test excuses a cut of 1 s. So [a finished task that is given up](bugs/finished-task-is-given-up-with-its-lease.md) passes in that window, and so does a lease that ends long after the quorum is back. | Have the trace's `stop` say why, and excuse only an ended lease. Ask that the shard was really without a leader for most of it. Make the cut of 1 s a case that must be reported. |
| `--keep-credentials` in `a_cluster_that_replaces_another_*`, and the deleted script `revoked-node-gets-back-in-after-a-restore-from-the-folders-copy` | **Weaker.** Both cluster tests of `plan --replacing` now give the flag, so neither reaches the branch for it in `endings_of_nodes`. That was the script's case. Its replacement restores in place. A default restore onto new machines could let the stolen node in, or lock the new ones out. | Add the script's case to `team/revoked.rs`: replace from an old copy of the folder, with no flag. |
| `--keep-credentials` in `all_that_a_restore_counts_is_whole_through_seeded_faults` | **Weaker.** It checks the data as before. But its kills no longer meet the default restore of an empty cluster, which rewrites `operator.pem` and ends credentials in several steps. A kill between those could lock the operator out unseen. | Run it without the flag too, and add the users again before comparing. |
| `trust.share_secrets`, added to what a node may call in `strangers/methods.rs` | **Weaker.** The list had kept nodes to `trust.redeem`. The new handler does not look at its caller, so any node can read, replace or erase the secret of an invitation whose id it has, and can crowd out all the others. No test names this call. | Serve it only to shard 0's replicas, and test that a worker is refused. |
| `dead_relays_break_their_streams_*` in `crates/net/tests/relays.rs` | **Weaker.** The stream had to end, and now may end or go on. Only a hang or a wrong number fails. `moves.rs` does not make up for it, since it fails one relay at a time, and not over TLS. A move that always fails over TLS, or when both relays die, would pass. | Stop both at once in `moves.rs`, and demand no gap. Over TLS, repeat with a new farm until a stream goes on, a bounded number of times. |
| The deleted script `leader-cut-from-workers-hangs-jobs-only-with-relays` | **Weaker.** It demanded that 16 jobs succeed. Its replacement in `testing/sim/src/leaders.rs` runs no job, and asks only for another leader. Jobs that still hung after the hand-over would pass. | Submit jobs to both shards after the cut, and demand that they end. |
| `cache(true)` in `testing/guests/audit/src/commands.rs` | **Weaker for the default.** Reuse that is asked for is checked as before. But the harness's parents no longer spawn a plain `Command`, whose arguments the node now rewrites and whose reuse follows new rules. A stale result or a failed replay there would pass the harness. | Add a route through a parent that does not ask. |
| `a_leader_that_is_paused_briefly_and_often_is_replaced` | **Narrower.** It was expected to fail, and passes now that it runs jobs throughout the first 45 s. A leader [without jobs is not tried](bugs/hung-or-slow-leader-is-not-replaced.md), so the old case is not fixed, yet its known issue has gone. Nothing shows what a shard with occasional jobs does. | Add a case with a short job every few seconds. If it fails, expect that, and restore the known issue. |
| `hosts_that_were_silent_are_waited_for_again_*`, moved to `crates/kv/src/client/tests.rs` | **Slightly narrower.** The times and assertions are the same, but its client is now a host. It had been a worker that fell back from its relay, and such a worker could now go on taking slow hosts for silent. | Run it with `includes_client` false too, and a relay that fails. |
| The other uses of `--keep-credentials` | As strict. They check the same people and revocations, which only this flag now keeps. New tests cover the default in a restore in place and in a forcing. | None. |
| The two deleted tests of the folder's mark and seal | Nothing is lost. The mechanism has gone, since no folder is trusted to be whole. The cluster's test of an old copy remains. | None. |
| Handing back, and `state/offers.rs` | As strict. `slots/crowding.rs` had no tests. The five of offers are in `state/places.rs`. A silent leader's offer now ends with its permit and not after a second, which two tests check. | None. |
| `crates/shard/tests` | Stricter. `rush.rs` allows 1.05 attempts a task on nodes of one slot, and not 1.08. The rig gives the same wake delays by another interface, and adds no lateness unless a test asks. | None. |
| `testing/sim/src/tap.rs` | As strict. The clock's new allowance is zero outside the two new scenarios. The tap queues 64 events and not one, and still compares every entry. | None. |
| The tests of open bugs in `native/open.rs`, `native/python/mod.rs`, `tools.rs` and the SDK's `open.rs` | As strict or stricter. Each old case now has an ordinary test, though that of `cp -a` demands a refusal and not a copy. What remains of those bugs has new tests or scripts. | None. |
| The other nine deleted scripts | Each has a test in CI that aims at its cause. The last bit of a sine is still open, and has a test that shows it. | None. |
| The tests of the scheduler, slots, hints, store, manifest and circuits, `like_linux.py`, `plain.py`, `store-sim` and `formats.txt` | They follow a changed interface or format, or add cases. No limit or seed was eased. | None. |
