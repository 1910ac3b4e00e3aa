# The scripts of fixed bugs, and the tests that replaced them

**Problem.** `testing/known-bugs/fixed/` had 66 scripts that took most of an hour, so CI never ran them, and a bug that only a script showed could return unseen. Commit a632d0b4 has them, with their harness.

**Method.** Each script was read beside the tests that claimed its bug. Going by the journal's names would have missed a gap: [the test of a step that uses the network](bugs/download-step-leaves-an-empty-file.md) had been deleted with rechecks, while the rule stayed.
Six scripts had no test, or a test of one function that nothing showed to be called. Each now has a test, marked **new**, which failed when the fix was taken out.

**What is lost.** The tests use simulated links and disks where the scripts used `tc`, `nft` and mounts, and count work where the scripts timed it. The last column says where else a test shows less than its script.

A test is named by its start. Folders are below `crates/`, and `cluster` is `cli/tests/cluster`.

## Replicas

The tests are in `consensus/tests/group`, unless another place is named.

| Script | Test | Remarks |
|---|---|---|
| abandoned-nodes-outvote-the-forced | `abandoned_nodes_that_return_beside_an_old_disk` | |
| copied-farm-takes-over | `a_copy_of_every_replica_takes_no_part`, cluster `a_copy_of_a_local_cluster_at_other_addresses` | |
| old-twin-stops-a-degraded-shard | `a_copy_of_every_replica_takes_no_part`, cluster `a_copy_of_a_folder_is_inert_until` | Its cause, claims, is gone. |
| twin-with-a-late-network-stops-a-degraded-shard | Cluster `a_copy_of_a_folder_is_inert_until` | The copy now refuses to start before it uses the network. |
| stale-claim-stops-a-shard | `every_node_can_move_in_turn` | Claims are gone, so a spare remembers no address. |
| new-replica-votes-with-the-old-twin | `the_machine_that_a_node_left_makes_no_quorum` | |
| missed-move-stops-a-shard-after-wait-says-ready | `a_replica_that_missed_a_move_still_makes` | |
| dead-newcomer-stops-a-restarted-shard | `three_replicas_restart_beside_a_newcomer` | |
| restart-beside-a-dead-fourth-stops-a-shard | `a_replica_restarts_while_a_dead_fourth` | |
| one-unwritable-ledger-stops-a-restarted-shard | `two_of_three_borrow_what_only_an_unwritable` | |
| drain-hangs-while-a-shard-of-two-grows, farm-of-two-cannot-give-back-a-third-node | `a_shard_that_began_on_two_nodes_gives_any` | It asks the leader itself, and not through `kiln cluster drain`. |
| forced-half-of-unfinished-growth-drops-jobs | `the_two_that_missed_commits_while` | |
| old-disk-after-split-growth-loses-jobs | `an_old_disk_loses_nothing_after_a_split` | |
| undone-change-and-old-disk-lose-jobs, finished-change-after-cut-off-undo-loses-jobs, half-caught-up-witness-loses-jobs, stall-makes-a-leader-skip-its-witnesses | `an_old_disk_loses_nothing_however_long`, and the model's `a_leader_must_commit_in_its_term` | Each aimed at the moment when a leader undid a change. No leader does that now, and the model shows that it must not. |
| half-deaf-follower-keeps-its-replica | `a_voter_that_answers_heartbeats_but`, the simulation's `a_follower_that_loses_large_packets` | |
| slow-newcomer-keeps-a-dead-replica-from-being-replaced | **New:** `a_dead_replica_is_replaced_while_a_fourth` | The earlier test had a drain, and no death. |
| wait-says-ready-beside-a-replica-that-cannot-catch-up | **New:** cluster `wait_does_not_pass_beside_a_replica` | A stalled disk holds the replica back, and not a slow link. |

## Parents, timers and upgrades

| Script | Test | Remarks |
|---|---|---|
| restart-shortens-a-measured-time | Shard `a_parents_clock_and_timers_count` | |
| restart-fires-a-new-timeout-at-once | Shard `a_timer_that_is_set_after_a_restart` | |
| nested-timeouts-hang-the-job | Shard `a_timer_that_no_spawn_follows_fires`, ledger `a_timer_wakes_a_parked_parent` | One parent is put out again and again, where the script had 60. |
| many-timeouts-let-a-restart-undo-a-cancel | Shard `a_history_that_is_too_long_for_one_message` | It replays 100,000 readings of a clock. The limit of 4,096 went with transcripts. |
| timer-never-fires-in-a-loop-that-spawns | The SDK's `a_new_timer_in_each_round_fires_though_each` | |
| recalls-wait-behind-siblings | Shard `a_parent_that_recalls_outcomes_waits` | |
| long-jobs-in-a-row-starve-a-large-task | Shard `a_large_task_runs_between_long_jobs` | |
| parent-cannot-return-childs-blob-behind-a-cut-link, restarted-parent-never-ends-behind-a-cut-link | Protocol `a_parents_bulk_calls_reach_the_leader` | It makes one such call. A call that is missing from `FORWARDED` does not compile. |
| transient-node-forgotten-by-some-shards | Shard `the_last_transient_node_of_a_kind_is_remembered` | |
| constructor-makes-a-tasks-key-predictable | **New:** cluster `a_draw_is_secret_though_it_was_announced` | The task itself draws and then announces, in place of a constructor. |
| upgrade-cancels-a-step-that-nobody-cancelled, upgrade-swaps-two-branches-results | Ledger `an_upgrade_gives_a_live_parent_a_new_try`, cluster `the_live_jobs_of_format_12_end_rightly` | The live jobs are of format 12, where the scripts' were of format 10. |
| command-of-format-7-cannot-be-recomputed | Cluster `a_lost_result_that_comes_out_differently` | The result differs by chance, and not because of an upgrade. |

## The store

| Script | Test | Remarks |
|---|---|---|
| store-stale-refusal-deletes-reused | Store `an_old_refusal_deletes_nothing` | |
| suspect-drain-misses-unreported-pack | Cluster `a_drain_waits_for_a_pack_whose_holders` | It has a result, and not a log. |
| suspect-unwaited-name-has-no-copy | Ledger `a_root_is_not_accepted_with_names` | |
| one-machine-confirms-alone | Store `writes_wait_while_a_farm_is_down_to_one` | |
| unmounted-disk-is-called-healthy | Disk `nothing_is_stored_below_the_mount_point` | |
| get-never-finds-the-new-leader | Protocol `a_search_that_nobody_polls` | |
| deleted-job-defeats-reuse | **New:** cluster `a_result_is_marked_for_the_archive_though` | It stops at the mark. `a_results_objects_outlive_its_job` goes on from there. |
| puts-fill-the-disk-and-stop-the-ledger | **New:** cluster `uploads_leave_the_ledger_room` | |
| unarchived-jobs-fill-the-ledgers-disk | Ledger `finished_jobs_that_cannot_be_stored`, shard `jobs_that_together_are_larger_than_the_disk` | |
| disk-budget-exceeded | Cluster `a_heavy_job_makes_way_for_the_next` | It checks both rules, and not the folder's size. |
| users-pack-chain-stops-collection | Store `a_long_chain_of_packs_does_not_hold_up` | |
| users-pack-id-poisons-reuse, users-second-copy-is-free, users-two-packs-one-id-hide-object | Store `a_user_cannot_store_other_bytes_or_links` | Each script needed two different packs under one id, which a node refuses. |
| users-shared-chunk-stalls-results | Store `a_result_copies_none_of_the_packs`, `a_long_chain_of_packs_below_a_file` | |
| users-tiny-records-beat-quota | Store `a_pack_of_tiny_records_is_charged` | |
| users-uploads-starve-repair | Store `one_user_s_shorter_packs_do_not` | It checks the order of repairs, with no flood. |

## Access, commands and `kiln ninja`

These tests are all in `cluster`.

| Script | Test | Remarks |
|---|---|---|
| k24-revoked-operator-let-in | `a_shard_keeps_a_revoked_operator_out` | |
| k24-revoked-user-served-when-cut-off | `a_revoke_is_not_confirmed_for_a_silent_shard` | |
| pool-node-expiry-with-the-authority | `a_pools_node_is_shut_out_when` | |
| k30-starved-guest-stops-late | `no_thread_waits_much_longer_for_a_processor` | It checks the threads' priorities, which were the cause, and times nothing. |
| k42-broken-sandbox-hangs-a-command-on-a-healthy-farm | `a_command_outlasts_a_broken_sandbox` | A limit on cgroups breaks the sandbox, in place of one on mount namespaces. |
| machine-short-of-memory-fails-the-command | `a_command_outlasts_its_machines_shortage_of_memory` | |
| nodes-own-limit-is-blamed-on-the-command | `a_command_outlasts_its_machines_shortage_of_processes` | |
| sigkill-tears-outputs | `a_run_that_is_killed_at_any_step` | |
| ctrl-c-kills-a-wrapped-step-as-it-tidies | `ctrl_c_lets_a_wrapped_step_tidy_up` | |
| ctrl-c-waits-for-a-background-job, ctrl-c-waits-for-a-job-in-another-group | `ctrl_c_waits_for_a_steps_shell` | Its job has a session of its own, which is the harder case. |
| download-with-backoff-stalls-the-build | **New:** `a_step_that_is_refused_a_socket` | |
| first-build-after-ninja-downloads-over-an-edit, distant-build-folders-refuse-a-shared-generated-file | `only_declared_inputs_and_commands_make_a_step_stale` | Both were faults of rechecks, which [are withdrawn](ninjas-rules-only.md). |
