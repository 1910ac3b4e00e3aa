# Limits of the store, the ledger and pools that have no fix yet

**Found** by reading the guarantees against the code. Each row says what has been built or weighed, and what stands in the way.

| Limit | So far | Test that is expected to fail |
|---|---|---|
| A job waits while others have the ledger's room. | Failing the largest job was built, and [failed correct jobs](../ledger-room.md). A cure must move live jobs out of the ledger. | `a_job_that_fits_the_ledgers_disk_runs_beside_a_larger_one_that_never_ends` |
| A short pause of a node uses up a task's time. | Nothing was built. The node must tell a pause from a busy machine, or an endless task would never be stopped there. | `a_pause_of_its_node_uses_up_none_of_a_tasks_time` |
| A task fails once its holders have been down for six minutes, or the disks full for ten. | Waiting without end was [a bug too](k14-lost-data-never-fails.md). Both times are settings. | None, since this is by design |
| The collector passes its memory while its disk is full. | [Swapping](k22-collectors-memory-has-no-bound.md) needs the disk. Giving up would stop the collection that frees it. A cure must reserve the file beforehand. | `the_collector_keeps_to_its_memory_while_its_disk_is_full` |
| A file's first writer can attach packs that others' outputs have copied. | [Fixed for results](users-shared-chunk-stalls-results.md). Third copies still follow packs' references, and not the output's links. | `an_output_has_repair_copy_none_of_the_packs_that_its_file_s_first_writer_attached` |
| A flood hides or evicts others' reusable results. | See [the records](../observation.md) and [the budget](k37-reuse-passes-its-budget.md). | `a_flood_of_shapes_hides*`, `a_flood_spares_others*` |
| Live jobs pass `--disk-budget`. | [Two caps were built](../quotas-at-the-door.md#the-disk-budget), and each left jobs waiting. | `live_jobs_take_no_more_than_a_tenth*` |
| Native commands are not reused if no node of their platform was known at the submit. | Nothing was built. The platforms are in the job's spec, which does not change. | `a_job_that_was_submitted_before_the_first_native_node_joined_can_reuse_its_commands` |
| A finished job stays in the ledger while no third node has room. A node fetches more of a tree than is read. | The first is the price of [three copies](k3-archive-has-two-copies.md), and the second is [on purpose](../read-around.md). | None, since both are by design |
| Collection outlasts its period from about 5 million packs. | It is [an extrapolation](../collector.md#a-snapshot-of-1-tb-and-a-store-of-300-tb). A cure must divide the scan among nodes. | None, since it needs that many |
| Revoked pools' names and drained nodes' counters are kept for ever. | Nothing was built. Dropping a counter would let [a late drain](late-drain-undoes-undrain.md) apply, and dropping a name would let its nodes back in. | `nothing_is_kept_of_transient_nodes_that_were_drained_and_forgotten` |
